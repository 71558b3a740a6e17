// The map of nodes and shards. A few nodes get a card each; many get a square each, and trouble is also listed in
// words. Pointing at a shard lights up its nodes, and the other way round.

import { legend } from './chart.js';
import { badge, card, count, el, tone, words } from './ui.js';

const MOST_CARDS = 12;
const MOST_NAMED = 12;

function healthOf(shard) {
  if (shard.leader == null) return 'no_leader';
  return shard.replicas.every(id => shard.caught_up.includes(id)) ? 'healthy' : 'degraded';
}

function trouble(noun, items, states) {
  return states.map(state => {
    const ids = items.filter(item => item.state === state).map(item => item.id);
    const rest = ids.length > MOST_NAMED ? ` and ${ids.length - MOST_NAMED} more` : '';
    return ids.length > 0 && el('li', {}, badge(state),
      ` ${count(ids.length, noun)}: ${ids.slice(0, MOST_NAMED).join(', ')}${rest}`);
  });
}

const describeNode = node => `Node ${node.id} · ${words(node.state)} · ${node.url} · ${node.shards.length
  ? `shards ${node.shards.map(shard => shard.leader === node.id ? `${shard.id} (leader)` : shard.id).join(', ')}`
  : 'no shards'}`;

const describeShard = shard => `Shard ${shard.id} · ${words(shard.state)} · nodes ${
  shard.replicas.map(id => id === shard.leader ? `${id} (leader)` : id).join(', ')}`;

export function clusterMap(status) {
  const nodes = new Map(status.nodes.map(node => [node.id, { ...node, shards: [] }]));
  const shards = status.shards.map(shard => ({ ...shard, state: healthOf(shard) }));
  shards.forEach(shard => shard.replicas.forEach(id => nodes.get(id)?.shards.push(shard)));
  const dense = nodes.size > MOST_CARDS || shards.length > 4 * MOST_CARDS;

  const hint = 'Point at a node or a shard to see where its replicas are.';
  const detail = el('p', { class: 'muted detail', role: 'status' }, hint);
  const cells = new Map();
  const light = (text, items) => {
    detail.textContent = text;
    map.querySelectorAll('.lit').forEach(cell => cell.classList.remove('lit'));
    items.forEach(item => cells.get(item)?.classList.add('lit'));
  };
  const cell = (item, style, text, related, ...content) => {
    const show = () => light(text, [item, ...related]);
    cells.set(item, el('div', { class: `${style} ${tone(item.state)}`, 'aria-label': text, onpointerenter: show },
      dense ? [] : content));
    return cells.get(item);
  };

  const leads = (node, shard) => shard.leader === node.id;
  const nodeCell = node => cell(node, node.shards.some(shard => leads(node, shard)) ? 'node leads' : 'node',
    describeNode(node), node.shards,
    el('div', { class: 'card-head' }, el('b', {}, `Node ${node.id}`), badge(node.state)),
    el('p', { class: 'muted' }, node.url),
    el('div', { class: 'cells' }, node.shards.map(shard =>
      el('span', { class: leads(node, shard) ? 'replica leader' : 'replica' }, shard.id))));
  const shardCell = shard =>
    cell(shard, 'shard', describeShard(shard), shard.replicas.map(id => nodes.get(id)), shard.id);

  const group = (title, members) => el('div', { class: 'group' }, el('h3', {}, title),
    el('div', { class: 'cells' }, members));
  const byZone = Map.groupBy(nodes.values(), node => node.zone ?? '');
  const zones = byZone.size > MOST_CARDS ? [['', [...nodes.values()]]] : [...byZone];
  const map = el('div', { class: dense ? 'map dense' : 'map', onpointerleave: () => light(hint, []) },
    el('ul', { class: 'trouble' }, trouble('shard', shards, ['no_leader', 'degraded']),
      trouble('node', [...nodes.values()], ['down', 'catching_up'])),
    el('div', { class: 'zones' }, zones.map(([zone, members]) =>
      group(`${zone && `Zone ${zone} · `}${count(members.length, 'node')}`, members.map(nodeCell)))),
    group(count(shards.length, 'shard'), shards.map(shardCell)), detail);
  return card('Shards and replicas', legend(dense
    ? [['good', 'healthy'], ['good leads', 'leads a shard'], ['warn', 'catching up or degraded'],
      ['bad', 'down or no leader']]
    : [['replica leader', 'leader'], ['replica', 'follower']]), map);
}
