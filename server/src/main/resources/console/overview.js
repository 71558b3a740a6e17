// The first page: the cluster as it is now. It polls only while it is in view.

import { get, getStatus, silence } from './api.js';
import { chart, legend, WINDOW_MS } from './chart.js';
import { clusterMap } from './map.js';
import { accountLink, alertBox, card, count, el, failure, idLink, money, muted, number, table, tile, time, words } from './ui.js';

const RECENT_ROWS = 6;
const MOST_PROBLEMS = 4;
const AUDIT_LAG_GOAL_SECONDS = 10;
/** In an outage a sound node takes about three seconds, since it waits for silent peers and shards. */
const LATE_MS = 6000;
let samples = [];

function tiles({ nodes, shards, traffic, audit, open_exceptions: exceptions }) {
  const up = nodes.filter(node => node.state !== 'down').length;
  const behind = nodes.filter(node => node.state === 'catching_up').length;
  const led = shards.filter(shard => shard.leader != null).length;
  const findings = audit?.findings.length ?? 0;
  return [
    tile('Payments per second', number(traffic.payments_per_second), 'whole cluster'),
    led === 0 ? tile('Latency, p99', '–', 'outage: no shard has a leader', 'bad')
      : traffic.p99_ms === 0 ? tile('Latency, p99', '–', 'no recent payments')
      : tile('Latency, p99', `${number(traffic.p99_ms, 1)} ms`, `median ${number(traffic.p50_ms, 1)} ms · slowest node`),
    tile('Nodes up', `${number(up)} of ${number(nodes.length)}`,
      [behind > 0 && `${number(behind)} catching up · `, `${number(led)} of ${count(shards.length, 'shard')} led`],
      led < shards.length ? 'bad' : up < nodes.length || behind > 0 ? 'warn' : 'good'),
    audit
      ? tile('Audit lag', `${number(audit.lag_seconds, 1)} s`, count(findings, 'finding'),
        findings ? 'bad' : audit.lag_seconds > AUDIT_LAG_GOAL_SECONDS ? 'warn' : 'good')
      : tile('Audit lag', '–', 'no report yet', 'warn'),
    tile('Open exceptions', exceptions == null ? '–' : number(exceptions),
      el('a', { href: '#/exceptions' }, 'Review'), exceptions === 0 ? 'good' : 'warn'),
  ];
}

function problems(status) {
  const all = [...(status.audit?.findings ?? []).map(finding => `Audit finding: ${finding}`), ...status.problems];
  const rest = all.length - MOST_PROBLEMS;
  const text = [...all.slice(0, MOST_PROBLEMS), ...rest > 0 ? [`And ${rest} more, which payledger status lists.`] : []];
  return all.length ? [alertBox(text.join('\n'))] : [];
}

const IF_LOST = { serves: 'The ledger goes on', stops: 'The ledger may stop', loses_payments: 'Payments may be lost' };

function roleOf(region) {
  if (!region.listed) return 'Leaving';
  if (region.nodes_up === 0) return 'Down';
  return region.leading ? 'Leading' : 'Following';
}

function regions(status) {
  const rows = (status.regions ?? []).map(region => [
    region.name, roleOf(region),
    `${number(region.nodes_up)} of ${number(region.nodes)}`, number(region.shards_led),
    [IF_LOST[region.if_lost], region.shards_at_risk.length > 0 && ` · ${count(region.shards_at_risk.length, 'shard')} at risk`]]);
  return rows.length
    ? [card('Regions', muted('the first that is fit leads'), table(['Region', 'Role', '>Nodes up', '>Shards led', 'If it is lost now'], rows))]
    : [];
}

function charts() {
  return [
    card('Throughput', legend([['first', 'payments per second']]),
      chart('Payments per second', samples, [{ field: 'payments_per_second', style: 'first' }])),
    card('Latency', legend([['second', 'p99, ms'], ['first', 'median, ms']]),
      chart('Latency', samples.map(sample => sample.p99_ms > 0 ? sample : { at: sample.at }),
        [{ field: 'p99_ms', style: 'second' }, { field: 'p50_ms', style: 'first' }])),
  ];
}

/** What moved is the sum of one side, since either may be split, as a refund is between its merchant and the fee. */
function recentRow({ id, type, fact, payment, entries, time: stamp }) {
  const { currency } = entries[0];
  const bySize = entries.filter(entry => entry.currency === currency).toSorted((a, b) => (a.amount > b.amount) - (a.amount < b.amount));
  const moved = bySize.reduce((sum, entry) => entry.amount > 0 ? sum + BigInt(entry.amount) : sum, 0n);
  return [time(stamp), words(fact?.type ?? type), idLink(payment ?? id), accountLink(bySize[0].account),
    accountLink(bySize.at(-1).account), [money(moved, currency), bySize.length < entries.length && ' and other currencies']];
}

/** Samples one shard's feed at a time, so that its cost does not grow with the cluster. */
function recentActivity() {
  const content = el('div', {}, muted('Nothing has moved since this page opened.'));
  let recent = [];
  let turn = 0;
  const refresh = async shards => {
    if (content.matches(':hover') && recent.length) return;
    const from = new Date(Date.now() - (1 + Math.min(shards.length, 5)) * 1000).toISOString();
    const page = await get(`/v1/feed/${shards[turn++ % shards.length].id}`, { from, limit: 4 * RECENT_ROWS });
    const fresh = page.data.filter(row => row.entries.length && !recent.some(old => old.id === row.id));
    if (!fresh.length) return;
    recent = [...fresh, ...recent].sort((a, b) => b.time.localeCompare(a.time)).slice(0, RECENT_ROWS);
    content.replaceChildren(table(['Time (UTC)', 'Event', 'Id', 'From', 'To', '>Amount'], recent.map(recentRow)));
  };
  return { element: card('Recent activity', muted('a sample'), content), refresh };
}

export async function overviewPage(signal) {
  const [alerts, tileRow, chartRow, map] = ['stack', 'tiles', 'columns', 'stack'].map(name => el('div', { class: name }));
  const activity = recentActivity();
  let drawn;

  const show = status => {
    const at = Date.now();
    samples = [...samples.filter(sample => sample.at >= at - WINDOW_MS), { at, ...status.traffic }];
    alerts.classList.remove('outdates');
    alerts.replaceChildren(...problems(status));
    tileRow.replaceChildren(...tiles(status));
    chartRow.replaceChildren(...charts());
    const layout = JSON.stringify([status.nodes.map(node => [node.id, node.state, node.zone, node.url]),
      status.shards.map(shard => [shard.id, shard.leader, shard.replicas, shard.caught_up]), status.regions]);
    if (layout !== drawn) map.replaceChildren(...regions(status), clusterMap(status));
    drawn = layout;
    // A shard without a leader has no feed, and the map already says so.
    activity.refresh(status.shards).catch(() => {});
  };

  const outdate = error => {
    alerts.replaceChildren(failure(error, ' What is shown below is out of date.'));
    alerts.classList.add('outdates');
  };

  const poll = async () => {
    if (signal.aborted) return;
    const started = performance.now();
    const late = setTimeout(() => outdate(silence()), LATE_MS);
    try {
      if (!document.hidden || !drawn) show(await getStatus());
    } catch (error) {
      outdate(error);
    }
    clearTimeout(late);
    // A slow answer means a large or struggling cluster, so it is asked less often.
    setTimeout(poll, Math.min(5000, Math.max(1000, 5 * (performance.now() - started))));
  };
  await poll();
  return [alerts, tileRow, chartRow, map, activity.element];
}
