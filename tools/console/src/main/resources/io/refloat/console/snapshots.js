// The page that lists snapshots, and says how to use each.

import {h} from './dom.js';
import {ago, bytes, duration, keyText, number} from './format.js';
import {live} from './live.js';
import {badge, empty, link, loaded, panel, searchBox, table} from './widgets.js';

const LEVELS = {taking: 'busy', ready: 'good', damaged: 'bad'};
const HEADINGS = ['Snapshot', 'Table', 'State', 'Shards#', 'Size#', 'Taken', 'Kept', 'To go back to it'];

export function snapshotsPage({now}, {from = ''}) {
  return panel(
    'Snapshots',
    searchBox('from', 'From', from, 'a name'),
    loaded(live('snapshots', {from}), ({snapshots, next_name: next}) => [
      snapshots.length === 0
        ? empty('There are none. ', h('code', 'refloat snapshot create TABLE NAME'), ' takes one.')
        : table(
            HEADINGS,
            snapshots.map(snapshot => row(snapshot, now)),
          ),
      next && h('p.note', link('snapshots', {from: next}, 'Next page')),
    ]),
  );
}

function row(snapshot, now) {
  const {name, origin, state, range, expires_micros: expires} = snapshot;
  const operation = name.slice('undo-'.length);
  const undoes = origin !== 'operator' && link('operation', {id: operation}, origin.replace('_', ' '));
  return [
    [name, undoes && h('div.detail', 'undoes ', undoes)],
    [snapshot.table, (range.start || range.end) && h('div.detail', `${keyText(range.start)} … ${keyText(range.end)}`)],
    badge(LEVELS[state], state),
    number(snapshot.shards),
    bytes(snapshot.stored_bytes),
    ago(snapshot.created_micros, now),
    expires > 0 ? `for ${duration(Math.max(expires - now, 0))} more` : 'until deleted',
    state === 'ready' && h('code', `refloat table restore ${name} --yes`),
  ];
}
