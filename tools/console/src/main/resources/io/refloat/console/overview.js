// The first page.

import {offlineChart} from './chart.js';
import {h} from './dom.js';
import {bytes, compact, count, number, sum} from './format.js';
import {racksPanel} from './racks.js';
import {latestRecovery} from './recoveries.js';
import {summary} from './summary.js';
import {slowPanel} from './top.js';
import {href} from './widgets.js';

const AUTOMATIONS = {balance: 'Balancer', split: 'Automatic splits', merge: 'Automatic merges'};

export function overviewPage(cluster, parameters) {
  return [
    summary(cluster),
    cluster.slowness && slowPanel(cluster.slowness),
    figures(cluster),
    h('div.pair', offlineChart(cluster, parameters.span), latestRecovery(cluster)),
    racksPanel(cluster),
    upkeep(cluster),
  ];
}

function figures({status, nodes, catalog}) {
  const withRole = role => nodes.filter(node => node.role === role && node.state !== 'retired');
  const up = all => all.filter(node => node.level !== 'bad');
  const servers = withRole('server');
  const serving = status.shards - status.offline_shards - status.unconfirmed_shards;
  return h(
    'section.figures',
    share('Shards serving', serving, status.shards, href('shards')),
    share('Servers', up(servers).length, servers.length),
    catalog && share('File nodes', up(withRole('file node')).length, withRole('file node').length),
    catalog &&
      share('Catalog members', catalog.members.filter(it => it.alive).length, catalog.members.length),
    share('Coordinators', up(withRole('coordinator')).length, withRole('coordinator').length),
    figure('Requests', compact(sum(up(servers), it => it.requests_per_second)), 'a second', href('top')),
    figure(
      'Operations',
      number(status.running_operations),
      `running, ${number(status.queued_operations)} queued`,
      href('operations'),
    ),
  );
}

function upkeep({status, catalog}) {
  return h(
    'section.figures',
    figure(
      'Stored, one copy',
      bytes(status.stored_bytes),
      `in ${count(status.files, 'file')}`,
      href('tables'),
    ),
    figure(
      'Files a shard',
      (status.files / Math.max(status.shards, 1)).toFixed(1),
      `at most ${number(status.most_files_per_shard)}`,
    ),
    figure('Unflushed log', bytes(status.unflushed_bytes)),
    catalog &&
      figure(
        'Files that lack a copy',
        number(catalog.under_replicated),
        catalog.surveying && 'still counting',
      ),
    catalog?.repair &&
      figure(
        'Repair',
        `${bytes(catalog.repair.bytes_per_second)}/s`,
        `${bytes(catalog.repair.bytes_missing)} to go`,
      ),
    status.automations.map(automation),
  );
}

function automation({automation: name, off_by_operator, off_by_configuration, pending, waits_for}) {
  const why = (off_by_configuration && 'by configuration') || (off_by_operator && 'by an operator');
  if (waits_for && !why) return figure(AUTOMATIONS[name] ?? name, 'Waits', `for ${waits_for}`);
  return figure(
    AUTOMATIONS[name] ?? name,
    why ? 'Off' : 'On',
    why || (pending > 0 ? `${number(pending)} under way` : 'idle'),
  );
}

function share(title, part, whole, to) {
  return figure(title, h(part < whole ? 'span.bad' : 'span', number(part)), `of ${number(whole)}`, to);
}

function figure(title, value, rest, to) {
  return h(to ? 'a' : 'div', {href: to}, h('h2', title), h('strong', value), ' ', h('span.detail', rest));
}
