// Keeps answers fresh. A view asks for a path while it renders, and gets the latest answer. That
// path is then fetched each second, until no view asks for it any more or the tab is hidden.

const REFRESH_MILLIS = 1000;
const PATIENCE_MILLIS = 10_000;

const feeds = new Map();
let asked = new Set();
let onNews = () => {};

/**
 * Gives {data, at, error, unreachable}. After an error, `data` is still the last good answer, from
 * `at`. If the console itself was unreachable, the error says nothing about the cluster.
 */
export function live(path, parameters = {}) {
  const url = `api/${path}?${query(parameters)}`;
  asked.add(url);
  if (!feeds.has(url)) {
    feeds.set(url, {});
    refresh(url);
  }
  return feeds.get(url);
}

/** Calls `render` now, and whenever there is news. Returns a function that calls it again. */
export function keepRendering(render) {
  onNews = () => {
    asked = new Set();
    render();
    [...feeds.keys()].filter(url => !asked.has(url)).forEach(url => feeds.delete(url));
  };
  setInterval(refreshAll, REFRESH_MILLIS);
  document.addEventListener('visibilitychange', refreshAll);
  onNews();
  return onNews;
}

export function post(path, parameters) {
  const options = {method: 'POST', headers: {'X-Refloat-Console': '1'}};
  return request(`api/${path}?${query(parameters)}`, options).finally(refreshAll);
}

/** Leaves out whatever is empty. */
export function query(parameters) {
  return new URLSearchParams(Object.entries(parameters).filter(([, value]) => value));
}

function refreshAll() {
  if (document.hidden) return;
  feeds.forEach((_, url) => refresh(url));
  onNews(); // so that an answer is seen to grow old
}

async function refresh(url) {
  const feed = feeds.get(url);
  if (feed.waiting) return;
  feed.waiting = true;
  try {
    Object.assign(feed, {data: await request(url), error: null, unreachable: false, at: performance.now()});
  } catch (error) {
    Object.assign(feed, {error: error.message, unreachable: error.cause !== undefined});
  }
  feed.waiting = false;
  onNews();
}

async function request(url, options) {
  const response = await fetch(url, {...options, signal: AbortSignal.timeout(PATIENCE_MILLIS)}).catch(
    cause => {
      throw new Error('the coordinator that serves this page does not answer', {cause});
    },
  );
  const body = await response.json();
  if (!response.ok) throw new Error(body.error);
  return body;
}
