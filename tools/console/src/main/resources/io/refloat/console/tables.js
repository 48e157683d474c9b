// Tables, and a search through shards. The coordinator does the searching, and sends one page.

import {h} from './dom.js';
import {bytes, exactDuration, keyHex, keyText, number} from './format.js';
import {live} from './live.js';
import {badge, choices, empty, href, link, loaded, panel, searchBox, table} from './widgets.js';

const MOST_TABLES_SHOWN = 200;
const SHARD_COLUMNS = [
  'Table',
  'From',
  'Up to',
  'State',
  'Server',
  'Files#',
  'Stored#',
  'Unflushed#',
  'Requests/s#',
];
const TABLE_ORDERS = {
  name: {text: 'By name', rank: it => it.offline_shards},
  requests: {text: 'Busiest', rank: it => it.requests_per_second},
  stored: {text: 'Largest', rank: it => it.stored_bytes},
};
const SHARD_ORDERS = [
  ['By key', undefined],
  ['Busiest', 'requests'],
  ['Largest', 'stored'],
  ['Unflushed', 'unflushed'],
  ['Files', 'files'],
];
const LEVELS = {open: 'good', opening: 'busy', closing: 'busy', closed: 'warning', recovering: 'bad'};

export function tablesPage(_, {search = '', order = 'name'}) {
  return panel(
    'Tables',
    [
      searchBox('search', 'Search', search, 'Part of a name'),
      choices(
        Object.entries(TABLE_ORDERS).map(([name, {text}]) => [text, href('tables', {search, order: name}), name === order]),
      ),
    ],
    loaded(live('tables'), ({tables}) => {
      const found = tables.filter(it => it.schema.name.toLowerCase().includes(search.toLowerCase()));
      if (tables.length === 0)
        return empty('There are no tables yet. Make one with ', h('code', 'refloat table create'), '.');
      if (found.length === 0) return empty('No table has that in its name.');
      const rank = TABLE_ORDERS[order]?.rank ?? TABLE_ORDERS.name.rank;
      const shown = found.toSorted((a, b) => rank(b) - rank(a)).slice(0, MOST_TABLES_SHOWN);
      return [
        table(['Table', 'State', 'Families', 'Shards#', 'Stored#', 'Requests/s#'], shown.map(tableRow)),
        found.length > shown.length &&
          h('p.note', `${shown.length} of ${number(found.length)}. Search to find the others.`),
      ];
    }),
  );
}

export function shardsPage({nodes}, parameters) {
  const {table: name, server, key, offline, order, from_table, from_key} = parameters;
  const filter = {table: name, server, key, offline, order};
  const feed = live('shards', {
    table: name,
    server,
    offline,
    order,
    from_table,
    from_key: from_key ?? (name && keyHex(key ?? '')),
  });
  const rowOf = shard => shardRow(shard, Boolean(name && key) && holds(shard.range, keyHex(key)));
  const controls = [
    searchBox('table', 'Table', name, 'Any'),
    h('span', name && searchBox('key', 'From row', key, 'A key, with \\xNN for any byte')),
    searchBox('server', 'Server', server, 'Any'),
    choices([
      ['All', href('shards', {...filter, offline: 0}), !offline],
      ['Offline', href('shards', {...filter, offline: 1}), !!offline],
    ]),
    choices(SHARD_ORDERS.map(([text, by]) => [text, href('shards', {...filter, order: by}), by === order])),
  ];
  return panel(
    'Shards',
    controls,
    loaded(feed, ({shards, next}) => [
      shards.length > 0 ? table(SHARD_COLUMNS, shards.map(rowOf)) : noShards(filter, nodes),
      h(
        'p.note.pager',
        from_table && link('shards', filter, 'First'),
        next && link('shards', {...filter, from_table: next.table, from_key: next.key}, 'Next'),
      ),
    ]),
  );
}

/** Keys in hex sort as their bytes do. */
function holds({start, end}, key) {
  return start <= key && (!end || key < end);
}

function noShards({table, server, offline}, nodes) {
  const node = nodes.find(it => it.role === 'server' && it.name === server);
  const unknown = (kind, name) => empty(`No ${kind} is called “${name}”. Names must be given in full.`);
  if (table) {
    const tables = live('tables').data?.tables;
    if (!tables) return empty('Loading…');
    if (!tables.some(it => it.schema.name === table)) return unknown('table', table);
  }
  if (server && !node) return unknown('server', server);
  if (node?.state === 'dead') return empty(`${server} is dead, and no longer has any shards.`);
  if (offline) return empty('No such shard is offline.');
  return empty(server ? `${server} has no such shard.` : 'There are no shards yet.');
}

function tableRow({schema, shards, offline_shards, stored_bytes, requests_per_second}) {
  const limits = family =>
    `,versions=${family.max_versions}${family.max_age_micros ? `,age=${exactDuration(family.max_age_micros)}` : ''}`;
  const offline = link(
    'shards',
    {table: schema.name, offline: 1},
    badge('bad', `${number(offline_shards)} offline`),
  );
  return [
    link('shards', {table: schema.name}, schema.name),
    offline_shards > 0 ? offline : badge('good', 'serving'),
    schema.families.map(family => h('span.tag', family.name, h('span.detail', limits(family)))),
    number(shards),
    bytes(stored_bytes),
    number(requests_per_second),
  ];
}

function shardRow(shard, holdsKey) {
  const {size} = shard;
  const key = (hex, otherwise) => (hex ? h('code.key', keyText(hex)) : h('span.detail', otherwise));
  const trouble = (shard.quarantined && 'quarantined') || (shard.server_silent && 'server silent');
  return [
    link('shards', {table: shard.table}, shard.table),
    [key(shard.range.start, 'the start'), holdsKey && h('div', h('span.tag.busy', 'holds that row'))],
    key(shard.range.end, 'the end'),
    trouble ? badge('bad', trouble) : badge(LEVELS[shard.state], shard.state),
    shard.server && link('shards', {server: shard.server}, shard.server),
    number(size.files),
    bytes(size.stored_bytes),
    bytes(size.unflushed_bytes),
    number(size.requests_per_second),
  ];
}
