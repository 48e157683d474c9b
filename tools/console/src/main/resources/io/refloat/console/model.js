// Joins what the coordinator and the catalog have said into racks and incidents.

import {SECOND, byName} from './format.js';

/** A death this soon after another recovery's end belongs on the same timeline. */
const INCIDENT_GAP = 3 * SECOND;

/** Any other state of a node is a warning. */
const LEVELS = {
  live: 'good',
  joining: 'busy',
  draining: 'busy',
  retiring: 'busy',
  drained: 'idle',
  retired: 'idle',
  dead: 'bad',
  silent: 'bad',
};

/** There is no `catalog` on HDFS, or while its leader does not answer. */
export function describeCluster(overview, storage) {
  const catalogError = !storage.unreachable && storage.error;
  const catalog = catalogError ? undefined : storage.data;
  const now = overview.wall_micros;
  const rackOf = new Map(overview.status.servers.map(server => [server.name, server.rack]));
  const recoveries = overview.status.recoveries
    .map((recovery, i) => ({
      ...recovery,
      ...overview.progress[i],
      rack: rackOf.get(recovery.server),
      running: recovery.opened_micros === 0,
      start: recovery.detected_micros - overview.progress[i].detection_micros,
      end: recovery.opened_micros || now,
    }))
    .sort((a, b) => a.start - b.start);
  const nodes = [...servers(overview, recoveries), ...fileNodes(catalog), ...coordinators(overview)];
  return {
    now,
    overview,
    status: overview.status,
    catalog,
    catalogError,
    nodes,
    racks: racks(nodes),
    recoveries,
    incidents: incidents(recoveries),
    silences: overview.silences.map(it => ({...it, start: it.start_micros, end: it.end_micros || now})),
  };
}

/** The silences that have ended with no server declared dead. The latest comes first. */
export function pauses({silences, recoveries}) {
  const endedInDeath = ({start, end}) =>
    recoveries.some(it => start <= it.detected_micros && it.detected_micros <= end);
  return silences.filter(it => it.end_micros > 0 && !endedInDeath(it)).reverse();
}

function servers(overview, recoveries) {
  const suspects = new Set(overview.suspect_servers);
  const deaths = new Map(recoveries.map(recovery => [recovery.incarnation, recovery]));
  return overview.status.servers.map(server => {
    const drain = server.drained && server.state === 'live' && (server.shards > 0 ? 'draining' : 'drained');
    const trouble = (server.silent && 'silent') || (suspects.has(server.name) && 'suspect');
    const state = trouble || drain || server.state;
    return {
      ...server,
      role: 'server',
      state,
      level: LEVELS[state] ?? 'warning',
      death: deaths.get(server.incarnation),
    };
  });
}

function fileNodes(catalog) {
  return (catalog?.file_nodes ?? []).map(node => {
    const trouble =
      (!node.writable && 'disk failing') || (node.full && 'disk full') || (node.tight && 'disk filling');
    const alive = trouble || (node.retirement === 'retiring' ? 'retiring' : 'live');
    const state = node.retirement === 'retired' ? 'retired' : node.alive ? alive : 'dead';
    return {...node, role: 'file node', state, level: LEVELS[state] ?? 'warning'};
  });
}

function coordinators(overview) {
  return overview.coordinators.map(({identity, answering}, i) => {
    const state = i === 0 ? 'active' : answering ? 'standby' : 'silent';
    return {...identity, role: 'coordinator', state, level: answering ? 'good' : 'bad'};
  });
}

/** Those in trouble come first. A rack is lost when none of its several nodes lives. */
function racks(nodes) {
  return [
    ...Map.groupBy(
      nodes.toSorted((a, b) => byName(a.name, b.name)),
      node => node.rack,
    ),
  ]
    .map(([name, members]) => {
      const servers = members.filter(node => node.role === 'server');
      const down = members.filter(node => node.level === 'bad');
      const lost = members.length > 1 && down.length === members.length;
      return {name, members, servers, down, lost};
    })
    .sort((a, b) => b.lost - a.lost || (b.down.length > 0) - (a.down.length > 0) || byName(a.name, b.name));
}

/** The latest comes first. */
function incidents(recoveries) {
  const all = [];
  for (const recovery of recoveries) {
    if (all.length === 0 || recovery.start > all[0].end + INCIDENT_GAP) {
      all.unshift({start: recovery.start, end: recovery.end, recoveries: []});
    }
    all[0].end = Math.max(all[0].end, recovery.end);
    all[0].recoveries.push(recovery);
  }
  return all;
}
