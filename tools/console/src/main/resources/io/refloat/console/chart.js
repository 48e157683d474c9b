// Shards offline over time.

import {h} from './dom.js';
import {SECOND, clock, count, number, sum} from './format.js';
import {choices, href, panel} from './widgets.js';

const SPAN_NAMES = ['2 min', '30 min', '24 h'];
const WIDTH = 1000;
const HEIGHT = 100;

export function offlineChart(cluster, chosenSpan) {
  const {overview, now} = cluster;
  const series = overview.offline.find(it => it.span_seconds === Number(chosenSpan)) ?? fitting(cluster);
  const from = now - series.span_seconds * SECOND;
  const known = visible(series.points, from);
  const earlier = visible(fromRecords(cluster), from);
  const peak = Math.max(0, ...[...known, ...earlier].map(point => point.peak));
  const since = clock((earlier[0] ?? known[0])?.micros ?? from);
  const label = `${peak > 0 ? `At most ${count(peak, 'shard')}` : 'None'} offline since ${since}.`;
  const dashed = earlier.some(point => point.peak > 0);
  const choice = (it, i) => [SPAN_NAMES[i], href('overview', {span: it.span_seconds}), it === series];
  return panel(
    'Shards offline',
    choices(overview.offline.map(choice)),
    plot({known, earlier, from, now, takeover: overview.active_since_micros, top: roundUp(peak)}),
    h('p.note', {id: 'peak'}, label, dashed && ' Dashed: an upper bound, from before the last takeover.'),
  );
}

function plot({known, earlier, from, now, takeover, top}) {
  const x = micros => (WIDTH * Math.max(micros - from, 0)) / (now - from);
  const y = shards => HEIGHT * (1 - shards / top);
  const ticks = [top, top / 2, 0];
  return h(
    'div.chart',
    h('div.y', ...ticks.map(value => h('span', number(value)))),
    h(
      'svg',
      {viewBox: `0 0 ${WIDTH} ${HEIGHT}`, preserveAspectRatio: 'none', 'aria-hidden': true},
      h('path.grid', {d: ticks.map(value => `M0 ${y(value)}H${WIDTH}`).join('')}),
      h('path.earlier', {d: steps(earlier, x, y, takeover)}),
      h('path.offline', {d: steps(known, x, y, now)}),
      h('path.zero', {d: `M${x(takeover)} ${HEIGHT}H${WIDTH}`}),
    ),
    h('div.x', h('span', clock(from)), h('span', clock((from + now) / 2)), h('span', 'now')),
  );
}

/** The shortest span that shows the latest incident, since that is what the operator came for. */
function fitting({overview, incidents, silences, now}) {
  const age = now - (Math.max(incidents[0]?.start ?? 0, silences.at(-1)?.start ?? 0) || now);
  return overview.offline.find(it => it.span_seconds * SECOND > age) ?? overview.offline[0];
}

/** A takeover loses the history, but not the records of recoveries and silences. */
function fromRecords({recoveries, silences, overview}) {
  const outages = [...recoveries.map(it => ({...it, start: it.detected_micros})), ...silences];
  const times = outages.flatMap(it => [it.start, it.end]).filter(at => at < overview.active_since_micros);
  return times
    .sort((a, b) => a - b)
    .map(micros => {
      const offline = sum(outages, it => (it.start <= micros && micros < it.end ? it.shards : 0));
      return {micros, peak: offline, last: offline};
    });
}

/** Of the points before the span, only the level that the last one left matters. */
function visible(points, from) {
  const before = points.findLast(point => point.micros < from);
  const within = points.filter(point => point.micros >= from);
  return before ? [{micros: from, peak: before.last, last: before.last}, ...within] : within;
}

function steps(points, x, y, until) {
  if (points.length === 0) return '';
  const changes = points.map(point => `H${x(point.micros)}V${y(point.peak)}V${y(point.last)}`);
  return `M${x(points[0].micros)} ${HEIGHT}${changes.join('')}H${x(until)}V${HEIGHT}`;
}

/** To a round number whose half is whole. */
function roundUp(value) {
  const unit = 2 * 10 ** Math.max(0, Math.floor(Math.log10(value / 2)));
  return Math.max(unit * Math.ceil(value / unit), 2);
}
