// The page that lists snapshots, and takes, clones and restores them.

import {h} from './dom.js';
import {ago, bytes, duration, keyText, number} from './format.js';
import {live, post} from './live.js';
import {badge, empty, href, link, loaded, panel, searchBox, sentence, table} from './widgets.js';

const LEVELS = {taking: 'busy', ready: 'good', damaged: 'bad'};
const HEADINGS = ['Snapshot', 'Table', 'State', 'Shards#', 'Size#', 'Taken', 'Kept', ''];

const ACTIONS = {
  create: {
    label: 'Take a snapshot',
    fields: {table: 'Table', snapshot: 'Name'},
    detail: 'It copies nothing, and the table goes on serving.',
  },
  clone: {label: 'Clone', fields: {table: 'New table'}, detail: "The new table shares the snapshot's files."},
  restore: {
    label: 'Restore',
    fields: {},
    detail: 'This removes what was written to its rows since. That is kept for a day, in another snapshot.',
  },
};

export function snapshotsPage({now}, {from = ''}, viewing) {
  return panel(
    'Snapshots',
    [searchBox('from', 'From', from, 'a name'), button('create', '', viewing)],
    loaded(live('snapshots', {from}), ({snapshots, next_name: next}) => [
      snapshots.length === 0
        ? empty('There are none.')
        : table(
            HEADINGS,
            snapshots.map(snapshot => row(snapshot, now, viewing)),
          ),
      next && h('p.note', link('snapshots', {from: next}, 'Next page')),
    ]),
  );
}

function row(snapshot, now, viewing) {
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
    state === 'ready' && [button('clone', name, viewing), ' ', button('restore', name, viewing)],
  ];
}

function button(action, snapshot, {may_submit: allowed}) {
  const title = !allowed && 'This needs the role admin';
  return h('button', {'data-action': action, 'data-snapshot': snapshot, disabled: !allowed, title}, ACTIONS[action].label);
}

/** Goes on to the operation's page. The same request has the same token, so it is safe to try again. */
export function confirmSnapshotAction({action, snapshot}) {
  const {label, fields, detail} = ACTIONS[action];
  const dialog = document.getElementById('confirm');
  const inputs = Object.keys(fields).map(field => h('input', {id: `new-${field}`, spellcheck: 'false'}));
  const outcome = h('p.problem', {role: 'alert'});
  const close = h('button', 'Close');
  const confirm = h(action === 'restore' ? 'button.danger' : 'button', {id: 'confirm-action'}, label);
  const newToken = () => crypto.getRandomValues(new Uint32Array(4)).join('-');
  let token = newToken();
  inputs.forEach(input => (input.onchange = () => (token = newToken())));
  close.onclick = () => dialog.close();
  confirm.onclick = async () => {
    const typed = Object.fromEntries(Object.keys(fields).map((field, i) => [field, inputs[i].value.trim()]));
    try {
      location.hash = href('operation', await post('snapshot', {action, snapshot, token, ...typed}));
      dialog.close();
    } catch (error) {
      outcome.textContent = sentence(error.message);
    }
  };
  dialog.replaceChildren(
    h('h2', `${label} ${snapshot}`),
    ...Object.values(fields).map((text, i) => h('p', h('label', `${text} `, inputs[i]))),
    h('p.detail', detail),
    outcome,
    h('footer', close, confirm),
  );
  dialog.showModal();
}
