// Operations as trees, one operation with its steps and all that it waits for, and cancelling.

import {h} from './dom.js';
import {ago, clock, count, duration, number} from './format.js';
import {live, post} from './live.js';
import {
  badge,
  choices,
  empty,
  href,
  link,
  loaded,
  mark,
  panel,
  searchBox,
  sentence,
  table,
} from './widgets.js';

const PAGE = 50;
const LEVELS = {
  queued: 'idle',
  running: 'busy',
  rolling_back: 'warning',
  stuck: 'bad',
  completed: 'good',
  rolled_back: 'warning',
};
const COLUMNS = ['Operation', 'State', 'Progress', 'Submitted by', 'Time#', '#'];

const stateOf = operation => badge(LEVELS[operation.state], operation.state);
const nameOf = ({id, description}) => link('operation', {id}, h('span.detail', `#${id} `), description);

export function operationsPage({now}, parameters, viewing) {
  const {search, ended, offset} = parameters;
  const feed = live('operations', {search, ended, offset});
  const tabs = choices([
    ['Live', href('operations', {search}), !ended],
    ['Ended', href('operations', {search, ended: 1}), !!ended],
  ]);
  const holders = feed.data?.holders ?? [];
  const rowsOf = trees => trees.flatMap(tree => rows(tree, 0, now, viewing));
  return [
    h(
      'div',
      holders.length > 0 &&
        panel('In the way of others', null, table(COLUMNS, rowsOf(holders.map(withoutChildren)))),
    ),
    panel(
      'Operations',
      [searchBox('search', 'Search', search, 'Id, table, state or person'), tabs],
      loaded(feed, page =>
        page.matching > 0
          ? [table(COLUMNS, rowsOf(page.rows)), pager(page, parameters)]
          : nothing(parameters),
      ),
    ),
  ];
}

export function operationPage({now}, {id}, viewing) {
  return loaded(live('operation', {id}), ({tree, chain}) => {
    const {operation} = tree;
    return h(
      'div.stack',
      panel(
        `#${operation.id} ${operation.description}`,
        [stateOf(operation), cancelButton(operation, viewing)],
        facts(tree, now),
      ),
      chain.length > 0 &&
        panel(
          'What it waits for',
          null,
          h(
            'ol.chain',
            chain.map(it => chainLink(it, now, viewing)),
          ),
        ),
      operation.steps &&
        panel(
          'Steps',
          null,
          h(
            'ol.steps',
            operation.steps.names.map((_, i) => step(operation, i)),
          ),
        ),
      tree.child_count > 0 && panel('Its parts', null, table(COLUMNS, rows(tree, 0, now, viewing).slice(1))),
    );
  });
}

/** Asks first, and stays open to say why if the operation could not be cancelled. */
export function confirmCancel({cancel: id, description}) {
  const dialog = document.getElementById('confirm');
  const outcome = h('p.problem', {role: 'alert'});
  const keep = h('button', {autofocus: ''}, 'Keep it');
  const confirm = h('button.danger', {id: 'confirm-cancel'}, 'Cancel the operation');
  keep.onclick = () => dialog.close();
  confirm.onclick = async () => {
    confirm.disabled = true;
    try {
      if ((await post('cancel', {id})).accepted) return dialog.close();
      outcome.textContent = 'It has passed its commit point meanwhile, so it only goes forward.';
    } catch (error) {
      outcome.textContent = `${sentence(error.message)} It is safe to try again.`;
      confirm.disabled = false;
    }
  };
  dialog.replaceChildren(
    h('h2', `Cancel operation #${id}?`),
    h('p', h('strong', description)),
    h('p.detail', 'It will undo its steps and give up its locks. The record will say who cancelled it.'),
    outcome,
    h('footer', keep, confirm),
  );
  dialog.showModal();
}

function withoutChildren(tree) {
  return {...tree, children: [], child_count: 0};
}

function nothing({search, ended}) {
  const id = /^#?(\d+)$/.exec(search ?? '')?.[1];
  if (search) return empty('Nothing here matches. ', id && link('operation', {id}, `Look up #${id}`));
  return empty(ended ? 'No operation has ended lately.' : 'No operation is running or queued.');
}

function pager({rows, matching, complete}, parameters) {
  const offset = Number(parameters.offset ?? 0);
  const to = (text, at) => link('operations', {...parameters, offset: at}, text);
  return h(
    'p.note.pager',
    `${number(Math.min(offset + 1, matching))} to ${number(Math.min(offset + rows.length, matching))} of ${number(matching)}`,
    !complete && ` (only the ${parameters.ended ? 'latest' : 'oldest'} are listed)`,
    offset > 0 && to('Previous', Math.max(offset - PAGE, 0)),
    offset + PAGE < matching && to('Next', offset + PAGE),
  );
}

function rows({operation, keeps_waiting, children, child_count}, depth, now, viewing) {
  const indented = (levels, ...content) =>
    h(`div.nested${levels > 0 ? '.child' : ''}`, {style: `--depth: ${levels}`}, content);
  const own = [
    indented(
      depth,
      nameOf(operation),
      keeps_waiting > 0 && h('div.warning', `keeps ${count(keeps_waiting, 'operation')} waiting`),
    ),
    stateOf(operation),
    [progress(operation), deadline(operation, now) && h('div.detail', `Deadline: ${deadline(operation, now)}`)],
    operation.submitter || h('span.detail', 'the cluster'),
    duration((operation.ended_micros || now) - operation.submitted_micros),
    cancelButton(operation, viewing),
  ];
  const hidden = child_count - children.length;
  const more = [indented(depth + 1, h('span.detail', `and ${number(hidden)} more`)), '', '', '', '', ''];
  return [
    own,
    ...children.flatMap(child => rows(child, depth + 1, now, viewing)),
    ...(hidden > 0 ? [more] : []),
  ];
}

function deadline({deadline_micros: at}, now) {
  return at > 0 && `${clock(at)}, in ${duration(at - now)}`;
}

function progress(operation) {
  const {
    steps,
    blockers: [blocker],
    reason,
  } = operation;
  if (blocker) {
    const holder = link('operation', {id: blocker.operation_id}, `#${blocker.operation_id}`);
    return ['waits for ', blocker.resource, blocker.holds ? ', held by ' : ', behind ', holder];
  }
  const dots =
    steps &&
    h(
      'span.dots',
      {title: `Step ${steps.current + 1} of ${steps.names.length}`},
      steps.names.map((_, i) =>
        h(i < steps.current ? 'span.done' : i === steps.current ? 'span.current' : 'span'),
      ),
    );
  return [dots, operation.step, reason && h('div.detail', reason)];
}

function cancelButton(operation, viewing) {
  const possible = ['queued', 'running'].includes(operation.state) && !operation.committed;
  return (
    possible &&
    h(
      'button',
      {
        'data-cancel': operation.id,
        'data-description': operation.description,
        disabled: !viewing.may_cancel,
        title: !viewing.may_cancel && 'Only the role admin may cancel',
      },
      'Cancel',
    )
  );
}

function facts({operation, keeps_waiting}, now) {
  const {submitted_micros: submitted, ended_micros: ended, parent_id: parent} = operation;
  const all = [
    ['Submitted', `${clock(submitted)}, ${ago(submitted, now)}`],
    ['By', operation.submitter || 'the cluster'],
    ['Ended', ended > 0 && `${clock(ended)}, after ${duration(ended - submitted)}`],
    ['Deadline', deadline(operation, now)],
    ['Reason', operation.reason],
    ['Lock', operation.blockers.length > 0 && progress(operation)],
    ['Part of', parent > 0 && link('operation', {id: parent}, `#${parent}`)],
    ['Keeps waiting', keeps_waiting > 0 && count(keeps_waiting, 'operation')],
    ['Committed', operation.committed && !ended && 'Yes, so it only goes forward and cannot be cancelled'],
  ];
  return h(
    'dl',
    all.filter(([, value]) => value).map(([name, value]) => [h('dt', name), h('dd', value)]),
  );
}

function chainLink({depth, resource, holds, operation}, now, viewing) {
  return h(
    'li.nested',
    {style: `--depth: ${depth - 1}`},
    h(
      'div.detail',
      `↳ ${depth > 1 ? 'which waits for ' : ''}`,
      h('code', resource),
      holds ? ', held by' : ', asked for earlier by',
    ),
    h(
      'div.holder',
      h(
        'div',
        h('strong', nameOf(operation)),
        h(
          'div.detail',
          [
            operation.step && `At “${operation.step}”`,
            operation.reason,
            operation.submitter,
            `submitted ${ago(operation.submitted_micros, now)}`,
          ]
            .filter(Boolean)
            .join(' · '),
        ),
      ),
      stateOf(operation),
      cancelButton(operation, viewing),
    ),
  );
}

function step({steps, state}, index) {
  const current = index === steps.current && state !== 'queued';
  const [level, words] = current
    ? [LEVELS[state], state.replace('_', ' ')]
    : index < steps.current
      ? ['good', 'done']
      : ['idle', ''];
  return h(
    'li',
    {'aria-current': current && 'step'},
    mark(level),
    steps.names[index],
    index === steps.commit && h('span.tag', 'commit point'),
    h('span.detail', words),
  );
}
