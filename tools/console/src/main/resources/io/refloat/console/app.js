// The frame around every page. All state is in the address after '#' and in the latest answers, so
// each update renders the whole page afresh, and any view can be bookmarked or sent to a colleague.

import {h, patch} from './dom.js';
import {consoleOf, moveIfServerIsGone} from './failover.js';
import {duration} from './format.js';
import {keepRendering, live} from './live.js';
import {describeCluster} from './model.js';
import {confirmCancel, operationPage, operationsPage} from './operations.js';
import {overviewPage} from './overview.js';
import {recoveriesPage} from './recoveries.js';
import {confirmSnapshotAction, snapshotsPage} from './snapshots.js';
import {verdict as verdictOn} from './summary.js';
import {shardsPage, tablesPage} from './tables.js';
import {slownessNow, topPage} from './top.js';
import {versionsPage} from './versions.js';
import {badge, empty, href, mark, sentence} from './widgets.js';

const STALE_MILLIS = 3000;
const TYPING_MILLIS = 200;
const TABS = ['Overview', 'Top', 'Recoveries', 'Operations', 'Tables', 'Shards', 'Snapshots', 'Versions'];
const PAGES = new Map(
  Object.entries({
    overview: overviewPage,
    top: topPage,
    recoveries: recoveriesPage,
    versions: versionsPage,
    operations: operationsPage,
    operation: operationPage,
    tables: tablesPage,
    shards: shardsPage,
    snapshots: snapshotsPage,
  }),
);

function route() {
  const [name, search] = location.hash.slice(1).split('?');
  return {
    name: PAGES.has(name) ? name : 'overview',
    parameters: Object.fromEntries(new URLSearchParams(search)),
  };
}

function render() {
  const {name, parameters} = route();
  const viewing = live('viewing').data ?? {};
  const overview = live('overview');
  const storage = viewing.has_catalog ? live('storage') : {};
  const stale = Boolean(overview.error) || performance.now() - overview.at > STALE_MILLIS;
  let page = !stale && empty('Loading…');
  let verdict = ['idle', 'Loading'];
  if (overview.data) {
    const cluster = {...describeCluster(overview.data, storage), slowness: slownessNow()};
    verdict = verdictOn(cluster);
    page = PAGES.get(name)(cluster, parameters, viewing);
    if (stale) moveIfServerIsGone(overview.data.coordinators);
  }
  document.title = `${stale ? 'No contact' : verdict[1]} · Refloat`;
  patch(
    document.getElementById('app'),
    h(
      'div',
      {id: 'app'},
      masthead(name, viewing, overview, stale),
      h('div', stale ? noContact(overview, storage) : name !== 'overview' && alarm(verdict)),
      h(stale ? 'main.stale' : 'main', {id: `page-${name}`}, page),
    ),
  );
}

function masthead(page, viewing, overview, stale) {
  const tabs = TABS.map(tab => {
    const name = tab.toLowerCase();
    return h('a', {href: href(name), 'aria-current': name.startsWith(page) && 'page'}, tab);
  });
  return h(
    'header.masthead',
    h('a.brand', {href: href('overview')}, h('img', {src: 'logo.svg', alt: ''}), 'Refloat'),
    h('nav', tabs),
    h(
      'span.detail',
      {id: 'source'},
      overview.data && viewing.coordinator && !stale && source(viewing, overview.data.coordinators[0]),
    ),
    viewing.viewer && h('span', viewing.viewer),
    h('span', {id: 'contact'}, stale ? badge('bad', 'No contact') : overview.data && badge('good', 'Live')),
  );
}

function source(viewing, active) {
  const {name} = active.identity;
  if (name === viewing.coordinator) return `${name} is active`;
  return [
    `Served by standby ${viewing.coordinator} · `,
    h('a', {href: consoleOf(active) && consoleOf(active) + location.hash}, name),
    ' is active',
  ];
}

function alarm([level, words]) {
  return (
    ['bad', 'warning'].includes(level) &&
    h(`a.alarm.${level}`, {href: href('overview')}, mark(level), h('strong', words))
  );
}

/** An old picture must never pass for the present one. */
function noContact(overview, storage) {
  const age =
    overview.data && ` What is shown below is ${duration(1000 * (performance.now() - overview.at))} old.`;
  const advice =
    storage.error && !storage.unreachable
      ? ` Also, ${storage.error}, and no coordinator can take over without one.`
      : ' If another coordinator is running, this page goes on with it within seconds.';
  return h(
    'div.alarm.bad',
    {id: 'no-contact', role: 'alert'},
    mark('bad'),
    h(
      'div',
      h('strong', 'No news from the cluster.', age),
      h('div', overview.error && sentence(overview.error), advice),
    ),
  );
}

const update = keepRendering(render);
let typing;

window.addEventListener('hashchange', () => {
  document.getElementById('confirm').close();
  // A box that has the focus keeps its text, which now belongs to another view.
  if (document.activeElement instanceof HTMLInputElement) document.activeElement.blur();
  clearTimeout(typing);
  window.scrollTo(0, 0);
  update();
});

document.addEventListener('input', ({target}) => {
  if (!target.name) return;
  clearTimeout(typing);
  typing = setTimeout(() => {
    const {name, parameters} = route();
    const firstPage = {offset: 0, from_table: '', from_key: ''};
    history.replaceState(null, '', href(name, {...parameters, ...firstPage, [target.name]: target.value}));
    update();
  }, TYPING_MILLIS);
});

document.addEventListener('click', ({target}) => {
  if (target.dataset?.cancel) confirmCancel(target.dataset);
  if (target.dataset?.action) confirmSnapshotAction(target.dataset);
});
