// Every rack, with its servers' health and load.

import {h} from './dom.js';
import {bytes, compact, count, number, sum} from './format.js';
import {badge, empty, href, mark, meter, panel} from './widgets.js';

/** With more, each server is a small cell rather than a line of text. */
const MOST_SERVERS_NAMED = 48;
const MOST_OTHERS_NAMED = 3;

const rateOf = server => server.requests_per_second;

export function racksPanel({racks, nodes}) {
  const servers = nodes.filter(node => node.role === 'server');
  const busiest = Math.max(1, ...servers.filter(it => it.level !== 'bad').map(rateOf));
  const named = servers.length <= MOST_SERVERS_NAMED;
  const key = `${named ? 'Bars show' : 'Each cell is a server, filled by its'} requests a second${busiest > 1 ? `, up to ${compact(busiest)}` : ''}`;
  return panel(
    'Racks',
    servers.length > 0 && key,
    servers.length === 0 &&
      empty('No server has joined. Start one with ', h('code', 'refloat run server'), '.'),
    h(
      'div.racks',
      racks.map(rack => card(rack, busiest, named)),
    ),
  );
}

function card(rack, busiest, named) {
  const {name, servers, members} = rack;
  const live = servers.filter(server => server.level !== 'bad');
  const others = Map.groupBy(
    members.filter(node => node.role !== 'server'),
    node => node.role,
  );
  return h(
    `article.rack${rack.lost ? '.lost' : ''}`,
    {'data-rack': name},
    h('header', h('h3', name), health(rack)),
    live.length > 0 &&
      h(
        'p.detail',
        `${count(
          sum(live, it => it.shards),
          'shard',
        )} · ${compact(sum(live, rateOf))} requests a second`,
      ),
    h(
      named ? 'div.lines' : 'div.squares',
      servers.map(server => (named ? line : square)(server, busiest)),
    ),
    h(
      'footer',
      [...others].map(([role, alike]) => otherNodes(role, alike)),
    ),
  );
}

function health({lost, down, members}) {
  const ailing = members.filter(node => node.level === 'warning').length;
  if (lost) return badge('bad', 'lost');
  if (down.length > 0) return badge('bad', `${down.length} down`);
  return ailing > 0 ? badge('warning', `${ailing} ailing`) : badge('good', 'healthy');
}

function line(server, busiest) {
  const plain = server.state === 'live';
  return h(
    'a.line',
    linkTo(server),
    mark(server.level),
    h('span.name', server.name),
    plain ? meter(rateOf(server) / busiest) : h(`strong.${server.level}`, server.state),
    h('span.detail', server.shards > 0 || server.level !== 'bad' ? count(server.shards, 'shard') : ''),
  );
}

function square(server, busiest) {
  const style = `--load: ${Math.min((100 * rateOf(server)) / busiest, 100)}%`;
  return h('a.square', {...linkTo(server), style}, server.state !== 'live' && mark(server.level));
}

function linkTo(server) {
  const title =
    `${server.name} (${server.address}): ${server.state}, ${count(server.shards, 'shard')}, ` +
    `${number(rateOf(server))} requests a second, ${bytes(server.unflushed_bytes)} of unflushed log`;
  return {href: href('shards', {server: server.name}), title, 'aria-label': title};
}

function otherNodes(role, nodes) {
  if (nodes.length <= MOST_OTHERS_NAMED) {
    return nodes.map(node =>
      h(
        'span',
        {title: node.address},
        mark(node.level),
        node.name,
        node.state !== 'live' && h('span.detail', node.state),
      ),
    );
  }
  return [...Map.groupBy(nodes, node => node.state)].map(([state, alike]) =>
    h(
      'span',
      {title: alike.map(node => node.name).join(', ')},
      mark(alike[0].level),
      count(alike.length, role),
      h('span.detail', state),
    ),
  );
}
