// Recoveries as timelines. Those that overlap share an axis.

import {h} from './dom.js';
import {ago, bytes, clock, count, duration, number, some, sum} from './format.js';
import {pauses} from './model.js';
import {badge, empty, link, panel, table} from './widgets.js';

const ROWS_ON_OVERVIEW = 5;
const PHASES = [
  ['detect', 'Detect'],
  ['fence', 'Fence its log'],
  ['reopen', 'Replay and reopen'],
];
const START_UNKNOWN = 'It may have failed earlier, while no coordinator was watching';
const NONE_YET = 'No server has died yet. Each death will appear here as a timeline.';

export function latestRecovery({incidents}) {
  const [latest] = incidents;
  const title = latest?.recoveries.some(it => it.running) ? 'Recovery in progress' : 'Latest recovery';
  return latest
    ? panel(title, link('recoveries', {}, 'All recoveries'), timeline(latest, ROWS_ON_OVERVIEW), legend())
    : panel(title, null, empty(NONE_YET));
}

export function recoveriesPage(cluster) {
  const rows = pauses(cluster).map(it => [clock(it.start), duration(it.end - it.start), number(it.shards)]);
  return [
    incidentPanels(cluster),
    rows.length > 0 &&
      panel('Servers that fell silent and came back', null, table(['From', 'For#', 'Shards#'], rows)),
  ];
}

function incidentPanels({incidents, now}) {
  if (incidents.length === 0) return panel('Recoveries', null, empty(NONE_YET));
  return incidents.map(incident => {
    const {recoveries, start} = incident;
    const racks = [...new Set(recoveries.map(it => it.rack).filter(Boolean))];
    const title = `${count(recoveries.length, 'server')}${racks.length > 0 ? ` in ${some(racks)}` : ''}`;
    const facts = `${count(
      sum(recoveries, it => it.shards),
      'shard',
    )} · ${clock(start)}, ${ago(start, now)}`;
    return panel(title, facts, timeline(incident, Infinity), legend());
  });
}

/** The slowest come first, because the blackout lasts until they end. */
function timeline(incident, mostRows) {
  const rows = incident.recoveries.toSorted((a, b) => b.running - a.running || b.end - a.end);
  const span = Math.max(incident.end - incident.start, 1);
  const detailed = mostRows === Infinity;
  return h(
    'div.timeline',
    rows.slice(0, mostRows).map(recovery => row(recovery, incident.start, span, detailed)),
    h(
      'div.row.axis',
      h('span', rows.length > mostRows && `and ${number(rows.length - mostRows)} more`),
      h(
        'span.ticks',
        h('span', clock(incident.start)),
        h('span', `+${duration(span / 2)}`),
        h('span', `+${duration(span)}`),
      ),
    ),
  );
}

function row(recovery, origin, span, detailed) {
  const {shards, shards_missing, running, end, detected_micros} = recovery;
  const edges = [recovery.start, detected_micros, recovery.fenced_micros || end, end];
  const phases = PHASES.map(([kind, name], i) => ({
    kind,
    name,
    from: edges[i],
    length: edges[i + 1] - edges[i],
  })).filter(phase => phase.length > 0);
  const told = phase => `${phase.name}: ${duration(phase.length)}`;
  const bars = phases.map(phase =>
    h(
      `span.phase.${phase.kind}`,
      {
        title: told(phase),
        style: `left: ${(100 * (phase.from - origin)) / span}%; width: ${(100 * phase.length) / span}%`,
      },
      h('span', duration(phase.length)),
    ),
  );
  const log = recovery.log_bytes > 0 && `${bytes(recovery.log_bytes)} of log to split`;
  return h(
    'div.row',
    h('span.who', h('strong', recovery.server), h('span.detail', recovery.cause)),
    h('span.track', bars),
    running
      ? badge('busy', `${number(shards - shards_missing)} of ${number(shards)} back`)
      : badge(
          'good',
          shards > 0 ? `${number(shards)} back in ${duration(end - detected_micros)}` : 'had no shards',
        ),
    !recovery.start_known && h('span.warning.facts', START_UNKNOWN),
    detailed && h('span.detail.facts', [...phases.map(told), log].filter(Boolean).join(' · ')),
  );
}

function legend() {
  return h(
    'p.note.legend',
    PHASES.map(([kind, name]) => h('span', h(`span.phase.${kind}`), name)),
  );
}
