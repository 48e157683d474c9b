// The page that says which build each node runs, and how far an upgrade has come.

import {h} from './dom.js';
import {count} from './format.js';
import {live} from './live.js';
import {loaded, panel, table} from './widgets.js';

export function versionsPage() {
  return panel(
    'Versions',
    null,
    loaded(live('versions'), upgrade => [
      h('p.note', `The cluster is at version ${upgrade.active_version}. `, advice(upgrade)),
      table(['Node', 'Role', 'Address', 'Supports', 'Commit'], upgrade.nodes.map(nodeRow)),
    ]),
  );
}

function advice({active_version: active, target_version: target, obstacles}) {
  if (target === active) return 'There is nothing to finalize.';
  if (obstacles.length > 0) return `Version ${target} waits for ${count(obstacles.length, 'node')}.`;
  return [h('code', 'refloat upgrade finalize --yes'), ` takes it to ${target}, for good.`];
}

function nodeRow({name, role, address, version}) {
  return [name, role, address, version ? range(version) : 'no answer', version?.commit ?? ''];
}

const range = ({oldest, newest}) => (oldest === newest ? `${oldest}` : `${oldest} to ${newest}`);
