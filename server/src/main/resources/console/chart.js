// A line chart of the last minute.

import { el, number, svg } from './ui.js';

export const WINDOW_MS = 60_000;
const [WIDTH, HEIGHT, LEFT, TOP, BOTTOM] = [600, 150, 50, 8, 20];
const LONGEST_GAP_MS = 12_000;

function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return [1, 2, 3, 4, 6, 8, 10].find(step => step * power >= value) * power;
}

/** Splits samples where they lack a field or the console was not watching, so that no line is drawn through a guess. */
function runs(samples, field) {
  const all = [];
  samples.forEach((sample, i) => {
    if (sample[field] == null) return;
    if (samples[i - 1]?.[field] == null || sample.at - samples[i - 1].at > LONGEST_GAP_MS) all.push([]);
    all.at(-1).push(sample);
  });
  return all;
}

/** Draws one line for each `{field, style}` of `series`, from samples `{at, ...fields}`. */
export function chart(label, samples, series) {
  const now = samples.at(-1)?.at ?? 0;
  const top = roundUp(Math.max(2, ...samples.flatMap(sample => series.map(({ field }) => (sample[field] ?? 0) * 1.1))));
  const x = at => Math.max(LEFT, WIDTH - (now - at) / WINDOW_MS * (WIDTH - LEFT));
  const y = value => HEIGHT - BOTTOM - value / top * (HEIGHT - BOTTOM - TOP);
  const grid = [0, top / 2, top].map(value => [
    svg('line', { x1: LEFT, x2: WIDTH, y1: y(value), y2: y(value) }),
    svg('text', { x: LEFT - 8, y: y(value) + 4, 'text-anchor': 'end' }, number(value, value % 1 ? 1 : 0)),
  ]);
  const ticks = [['60 s ago', 1, 'start'], ['30 s ago', 0.5, 'middle'], ['now', 0, 'end']].map(([text, age, anchor]) =>
    svg('text', { x: x(now - age * WINDOW_MS), y: HEIGHT - 3, 'text-anchor': anchor }, text));
  const lines = series.map(({ field, style }) => runs(samples, field).map(run => {
    const points = run.map(sample => `${x(sample.at)},${y(sample[field])}`).join(' ');
    return svg('g', { class: style },
      svg('polygon', { points: `${x(run[0].at)},${y(0)} ${points} ${x(run.at(-1).at)},${y(0)}` }),
      svg('polyline', { points }));
  }));
  return svg('svg', { class: 'chart', viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: 'img', 'aria-label': label },
    grid, ticks, lines);
}

export const legend = entries =>
  el('div', { class: 'legend' }, entries.map(([style, text]) => el('span', {}, el('i', { class: style }), text)));
