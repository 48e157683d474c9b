// The callers, tables and rows that cost the servers most, and who is behind slow requests.

import {h} from './dom.js';
import {bytes, compact, count, duration, keyText} from './format.js';
import {live} from './live.js';
import {badge, choices, empty, href, link, loaded, mark, meter, panel, table} from './widgets.js';

const FIGURES = ['Work', 'Requests/s#', 'Refused/s#', 'Written/s#', 'Examined/s#', 'Median#', 'p99#'];
const SPANS = [
  ['5 s', undefined],
  ['1 min', '60'],
  ['15 min', '900'],
];
const SLOW_SHARE = 0.01;
const STANDS_OUT = 1 / 3;

/** An answer that is no longer renewed says nothing of the present. */
export function slownessNow() {
  const feed = live('top');
  return feed.error ? undefined : feed.data?.slowness;
}

/** Where nobody stands out the cause is likelier a machine, so the headline names no caller. */
export function slowWords({suspect, suspects_share, server}) {
  if (suspects_share < STANDS_OUT) return `requests are slow${server && `, most of all on ${server}`}`;
  return `requests are slow, and the heaviest user of their servers is ${flowText(suspect)}`;
}

/** For the overview, and above the lists. */
export function slowPanel(slowness) {
  const {sufferers, all_sufferers, suspect, suspects_share, server} = slowness;
  const more = all_sufferers - sufferers.length;
  return h(
    'div',
    {id: 'slow'},
    panel(
      [mark('warning'), ' Slow requests'],
      server && ['Most are on ', link('shards', {server, order: 'requests'}, server)],
      h(
        'p.note',
        `Where requests take over 100 ms or are refused for overload, ${percent(suspects_share)} of the work is by `,
        link('top', {}, h('strong', flowText(suspect))),
        '. These have to wait:',
      ),
      table(
        ['Caller', 'Table', 'Slow#', 'Requests/s#', 'Refused/s#', 'Median#', 'p99#'],
        sufferers.map(it => [
          caller(it),
          tableLink(it),
          percent(it.slow_share),
          compact(it.requests_per_second),
          compact(it.refused_per_second),
          latency(it.median_micros),
          latency(it.p99_micros),
        ]),
      ),
      more > 0 && h('p.note', `And ${count(more, 'more pair')} of a caller and a table.`),
    ),
  );
}

export function topPage({slowness}, {seconds}) {
  const feed = live('top', {seconds});
  const list = (id, title, aside, headings, names, otherwise) =>
    h(
      'div',
      {id},
      panel(
        title,
        aside,
        loaded(feed, top =>
          top[id].length > 0
            ? table(
                [...headings, ...FIGURES],
                top[id].map(line => [...names(line), ...figures(line)]),
              )
            : empty(top.awaits_upgrade ? 'Servers report this once the upgrade is finalized.' : otherwise),
        ),
      ),
    );
  const controls = [
    feed.data && h('span.detail', coverage(feed.data)),
    choices(SPANS.map(([text, span]) => [text, href('top', {seconds: span}), span === seconds])),
  ];
  const idle = 'There have been no requests.';
  return [
    slowness && slowPanel(slowness),
    list('callers', 'Callers', controls, ['Caller', 'Mostly on'], it => [caller(it), tableLink(it)], idle),
    list('tables', 'Tables', null, ['Table', 'Mostly by'], it => [tableLink(it), caller(it)], idle),
    list(
      'rows',
      'Rows',
      h('span.detail', 'Estimated from a sample of gets and changes'),
      ['Row', 'Table', 'Mostly by'],
      it => [row(it), tableLink(it), caller(it)],
      'No row stands out.',
    ),
  ];
}

function coverage({millis, servers_reporting, servers_living}) {
  return `The last ${duration(1000 * millis)}, from ${servers_reporting} of ${count(servers_living, 'live server')}`;
}

function figures(line) {
  const p99 = latency(line.p99_micros);
  return [
    [percent(line.share), meter(line.share)],
    compact(line.requests_per_second),
    compact(line.refused_per_second),
    bytes(line.bytes_written_per_second),
    compact(line.cells_examined_per_second),
    latency(line.median_micros),
    line.slow_share > SLOW_SHARE ? badge('warning', p99) : p99,
  ];
}

const percent = share => `${(100 * share).toFixed(share < 0.1 ? 1 : 0)}%`;
const latency = micros =>
  micros === 0 ? '–' : micros < 10_000 ? `${(micros / 1000).toFixed(1)} ms` : duration(micros);

/** A name may have anything in it. What would not show, or would turn its line around, is spelt out. */
function callerText({caller: name}) {
  const spelt = char => `<U+${char.codePointAt(0).toString(16).toUpperCase().padStart(4, '0')}>`;
  return name ? name.replace(/(?! )[\p{Cc}\p{Cf}\p{Z}]/gu, spelt) : '(no name)';
}

const flowText = line => `${line.caller ? `“${callerText(line)}”` : 'callers with no name'} on ${line.table}`;
const caller = line => h(line.caller ? 'bdi.caller' : 'span.detail', callerText(line));
const tableLink = ({table: name}) =>
  name.startsWith('(') ? h('span.detail', name) : link('shards', {table: name, order: 'requests'}, name);

function row({table: name, key, key_is_cut, key_is_hidden}) {
  if (key_is_hidden) return h('span.detail', 'hidden from you');
  return [link('shards', {table: name, key: keyText(key)}, h('code.key', keyText(key))), key_is_cut && '…'];
}
