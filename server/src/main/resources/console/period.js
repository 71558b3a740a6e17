// Choosing a period in whole days.

import { el } from './ui.js';

const DAY_MS = 86_400_000;

/** The last microsecond of a day in UTC, or of one some days later. A range includes its end and not its start. */
export function endOf(day, daysLater = 0) {
  if (!day) return null;
  const date = new Date(Date.parse(day) + daysLater * DAY_MS);
  if (Number.isNaN(date.getTime())) throw new Error(`“${day}” is not a date.`);
  return `${date.toISOString().slice(0, 10)}T23:59:59.999999Z`;
}

/** The choice goes into the address, so that it can be shared and come back to. */
export function rangeForm(address, choice, ...more) {
  const day = (name, label) => el('label', {}, label, el('input', { type: 'date', name, value: choice[name], max: '9999-12-31' }));
  const onsubmit = event => {
    event.preventDefault();
    const target = `${address}?${new URLSearchParams([...new FormData(event.target)].filter(([, value]) => value))}`;
    if (location.hash === target) history.replaceState(null, '');
    else history.pushState(null, '', target);
    dispatchEvent(new Event('hashchange'));
  };
  return el('form', { class: 'range', onsubmit }, day('from', 'From'), day('to', 'To'), more, el('button', {}, 'Show'));
}
