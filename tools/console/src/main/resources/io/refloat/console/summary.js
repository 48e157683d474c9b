// The top of the overview: one sentence, and then what died, what is coming back, and what is blocked.

import {h} from './dom.js';
import {SECOND, ago, bytes, count, duration, number, some, sum} from './format.js';
import {live} from './live.js';
import {pauses} from './model.js';
import {slowWords} from './top.js';
import {link, mark, meter, sentence} from './widgets.js';

const MOST_ITEMS = 4;
const PAUSE_SHOWN_FOR = 3600 * SECOND;

/** The worst thing that is true, as [level, words]. */
export function verdict(cluster) {
  const {overview, status, nodes, recoveries, catalog, catalogError} = cluster;
  const loss = lossIn(cluster);
  const {lost, unreadable} = catalog?.repair ?? {};
  const offline = `${number(status.offline_shards)} of ${count(status.shards, 'shard')} ${status.offline_shards === 1 ? 'is' : 'are'} offline`;
  const serving = status.offline_shards === 0 ? 'Every shard is serving' : offline;
  const but = status.offline_shards === 0 ? `${serving}, but` : `${offline}, and`;
  const suspects = nodes.filter(node => node.state === 'suspect');
  if (lost > 0) return ['bad', `Storage has lost ${count(lost, 'file')}: see “refloat lost list”`];
  if (status.reported_losses > 0) return ['bad', 'Acknowledged writes or operations are lost: see “refloat lost list”'];
  if (status.offline_shards > 0 && (recoveries.some(it => it.running) || status.servers.some(it => it.silent)))
    return ['bad', loss ? `${offline}: ${loss}` : offline];
  if (unreadable > 0) return ['bad', `${count(unreadable, 'file has', 'files have')} no copy on a live node`];
  if (status.storage_full) return ['bad', 'Storage is full, so writes are refused'];
  if (catalogError) return ['bad', 'The catalog has no leader that answers'];
  if (status.unconfirmed_shards > 0) return unconfirmed(cluster);
  if (suspects.length > 0)
    return ['warning', `${count(suspects.length, 'server is', 'servers are')} not responding well`];
  if (loss) return ['warning', `${but} ${loss}`];
  if (cluster.slowness) return ['warning', `${but} ${slowWords(cluster.slowness)}`];
  if (overview.stuck_operations > 0)
    return ['warning', `${but} ${count(overview.stuck_operations, 'operation is', 'operations are')} stuck`];
  if (catalog?.under_replicated > 0) return ['warning', `${but} some files lack a copy`];
  if (status.offline_shards > 0) return ['busy', `${offline} for operations`];
  if (!nodes.some(node => node.role === 'server')) return ['warning', 'No server has joined yet'];
  return ['good', status.shards > 0 ? serving : 'The cluster is up, and has no tables yet'];
}

/** A takeover ends no outage: what was silent before it counts as silent until it has been heard. */
function unconfirmed({status, silences}) {
  const level = silences.some(it => it.end_micros === 0) ? 'bad' : 'busy';
  return [level, `A new coordinator has yet to hear from the servers of ${count(status.unconfirmed_shards, 'shard')}`];
}

/** Nothing says in which rack a member of the catalog stands, so a lost rack is taken to explain it. */
function lossIn({nodes, racks, catalog}) {
  const servers = nodes.filter(node => node.role === 'server');
  const lost = racks.filter(rack => rack.lost).map(rack => rack.name);
  const others = sum(racks, rack => (rack.lost ? 0 : rack.down.length));
  const down = others + silentMembers(catalog).length;
  if (servers.length > 0 && servers.every(server => server.level === 'bad'))
    return servers.some(server => server.silent) ? 'no server answers' : 'no server is alive';
  if (lost.length === 0) return down > 0 && `${count(down, 'node is', 'nodes are')} down`;
  const racksLost = `${some(lost)} ${lost.length > 1 ? 'are' : 'is'} lost`;
  return others > 0 ? `${racksLost}, and ${count(others, 'other node')} too` : racksLost;
}

export function summary(cluster) {
  const [level, words] = verdict(cluster);
  return h(
    `section.summary.${level}`,
    h('h1', {id: 'verdict', role: 'status'}, mark(level), words),
    h(
      'div.questions',
      question('down', 'Down', down(cluster), 'Every node is up.'),
      question('coming-back', 'Coming back', comingBack(cluster), 'Nothing is being recovered.'),
      question('blocked', 'Blocked', blocked(cluster), 'Nothing waits for a lock.'),
    ),
  );
}

function question(id, title, items, otherwise) {
  const more = items.length - MOST_ITEMS;
  return h(
    'div',
    {id},
    h('h2', title),
    h(
      'ul',
      items.length > 0 ? items.slice(0, MOST_ITEMS) : h('li.quiet', mark('good'), otherwise),
      more > 0 && h('li.quiet', `and ${number(more)} more`),
    ),
  );
}

function item(level, title, ...details) {
  return h(
    'li',
    mark(level),
    h(
      'div',
      h('strong', title),
      details.map(detail => detail && h('div.detail', detail)),
    ),
  );
}

function silentMembers(catalog) {
  return (catalog?.members ?? []).filter(member => !member.alive).map(member => member.address);
}

function down({racks, nodes, catalog, catalogError, status, now}) {
  const members = silentMembers(catalog);
  const ailing = nodes.filter(node => node.level === 'warning');
  return [
    ...racks.filter(rack => rack.down.length > 0).map(rack => downInRack(rack, now)),
    catalogError &&
      item(
        'bad',
        'The catalog’s leader',
        'No shard can be recovered without one, and the file nodes’ health is unknown.',
      ),
    members.length > 0 &&
      item('bad', `${members.length} of ${catalog.members.length} catalog members`, some(members)),
    ...[...Map.groupBy(ailing, node => node.state)].map(([state, alike]) =>
      item('warning', `${count(alike.length, alike[0].role)}: ${state}`, some(alike.map(node => node.name))),
    ),
    !nodes.some(node => node.state === 'standby') &&
      item('warning', 'No standby coordinator', 'If the active one stops, no dead server is recovered.'),
    status.storage_detail &&
      item(status.storage_full ? 'bad' : 'warning', 'Disks are full', status.storage_detail),
  ].filter(Boolean);
}

function downInRack({name, down, lost}, now) {
  const roles = [...Map.groupBy(down, node => node.role)].map(([role, alike]) => count(alike.length, role));
  const death = down
    .map(node => node.death)
    .filter(Boolean)
    .sort((a, b) => b.detected_micros - a.detected_micros)[0];
  return item(
    'bad',
    `${name}: ${lost ? roles.join(', ') : some(down.map(node => node.name))}`,
    death && `${sentence(death.cause).slice(0, -1)}, ${ago(death.start, now)}${death.start_known ? '' : ' or earlier'}`,
  );
}

function comingBack(cluster) {
  const {recoveries, incidents, status, catalog, nodes, now} = cluster;
  const running = recoveries.filter(recovery => recovery.running);
  const changing = Map.groupBy(
    nodes.filter(node => node.level === 'busy'),
    node => node.state,
  );
  const [pause] = pauses(cluster);
  const moves = status.automations.find(it => it.automation === 'balance')?.pending;
  return [
    running.length > 0 && recovering(incidents[0].recoveries, running, cluster),
    status.quarantined_shards > 0 && quarantine(status),
    running.length === 0 &&
      nodes.some(node => node.death) &&
      incidents.length > 0 &&
      recovered(incidents[0], now),
    pause && now - pause.end < PAUSE_SHOWN_FOR && answeredAgain(pause, now),
    catalog?.under_replicated > 0 && repairing(catalog),
    ...[...changing].map(([state, alike]) =>
      item('busy', `${count(alike.length, alike[0].role)} ${state}`, some(alike.map(node => node.name))),
    ),
    moves > 0 && item('busy', link('operations', {}, `The balancer is moving ${count(moves, 'shard')}`)),
  ].filter(Boolean);
}

/** A shard whose heir dies too counts in both recoveries, hence the limits. */
function recovering(all, running, {status, nodes, now}) {
  const orphans = sum(all, it => it.shards);
  const missing = sum(running, it => it.shards_missing);
  const total = Math.min(orphans, status.shards);
  const back = total - Math.min(missing, status.offline_shards);
  const fencing = running.filter(it => it.fenced_micros === 0).length;
  const noHeirs = !nodes.some(node => node.role === 'server' && node.level !== 'bad');
  const phase =
    fencing > 0 ? `Fencing ${count(fencing, 'log')}` : noHeirs ? 'Waiting for a live server' : 'Reopening';
  return item(
    'busy',
    link('shards', {offline: 1}, `${number(back)} of ${count(total, 'shard')} are back`),
    meter(back / total),
    `${phase}, ${duration(now - Math.min(...running.map(it => it.detected_micros)))} after detection`,
  );
}

function quarantine({quarantined_shards}) {
  const title = link('shards', {offline: 1}, `${count(quarantined_shards, 'shard')} in quarantine`);
  return item('bad', title, 'Servers die while they open these. Start an empty server with a larger heap.');
}

/** It gives no time to the end, because repair first waits for dead nodes, and yields to recoveries. */
function repairing({under_replicated, repair = {}}) {
  const {bytes_missing: missing, bytes_per_second: rate, single_copy: endangered} = repair;
  const pace = rate > 0 ? `, at ${bytes(rate)}/s just now` : '; none is being copied just now';
  return item(
    endangered > 0 ? 'warning' : 'busy',
    `${count(under_replicated, 'file')} to be copied again`,
    missing > 0 && `${bytes(missing)}${pace}`,
    endangered > 0 && `${number(endangered)} down to one copy. Stop no other file node.`,
  );
}

function recovered({recoveries, end}, now) {
  const detected = Math.min(...recoveries.map(it => it.detected_micros));
  return item(
    'good',
    link(
      'recoveries',
      {},
      `${count(
        sum(recoveries, it => it.shards),
        'shard',
      )} came back`,
    ),
    `In ${duration(end - detected)} from detection, ${ago(end, now)}`,
  );
}

function answeredAgain({shards, start, end}, now) {
  return item(
    'good',
    link('recoveries', {}, `The servers of ${count(shards, 'shard')} answer again`),
    `After ${duration(end - start)} of silence, ${ago(end, now)}`,
  );
}

function blocked({overview, status, now}) {
  if (status.queued_operations + overview.stuck_operations === 0) return [];
  const holders = live('operations').data?.holders ?? [];
  if (holders.length === 0) {
    return [
      item(
        'idle',
        link(
          'operations',
          {},
          `${number(status.queued_operations)} queued, ${number(overview.stuck_operations)} stuck`,
        ),
      ),
    ];
  }
  return holders.map(({operation, keeps_waiting}) => {
    const name = link('operation', {id: operation.id}, `#${operation.id} ${operation.description}`);
    const by = operation.submitter && ` by ${operation.submitter}`;
    const stuck = operation.state === 'stuck';
    const waiting = `${count(keeps_waiting, 'operation waits', 'operations wait')} for `;
    return item(
      stuck ? 'bad' : 'warning',
      keeps_waiting > 0 ? [waiting, name] : name,
      stuck && `Stuck at “${operation.step}”: ${operation.reason}`,
      `Submitted${by} ${ago(operation.submitted_micros, now)}`,
    );
  });
}
