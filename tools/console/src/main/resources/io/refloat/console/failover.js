// Every coordinator serves the console and asks the active one, so a takeover needs nothing here.
// But the one that serves this page may be lost, and then the page moves to another.

const PATIENCE_MILLIS = 1500;
const HTTP_PORT_OFFSET = 1000;

let looking = false;

/** Null for an address that is anything but a host and a port. */
export function consoleOf(coordinator) {
  const [, host, port] = /^([\w.-]+|\[[\da-f:]+\]):(\d+)$/i.exec(coordinator.identity.address) ?? [];
  return host ? `${location.protocol}//${host}:${Number(port) + HTTP_PORT_OFFSET}/` : null;
}

export async function moveIfServerIsGone(coordinators) {
  if (looking) return;
  looking = true;
  if (!(await answers('/'))) {
    const others = coordinators.map(consoleOf).filter(url => url && url !== `${location.origin}/`);
    const alive = await Promise.all(others.map(answers));
    if (alive.includes(true)) location.replace(others[alive.indexOf(true)] + location.hash);
  }
  looking = false;
}

/** Another origin's answer cannot be read, but that there is one is all that matters. */
function answers(url) {
  const options = {mode: 'no-cors', credentials: 'include', signal: AbortSignal.timeout(PATIENCE_MILLIS)};
  return fetch(`${url}health`, options).then(
    () => true,
    () => false,
  );
}
