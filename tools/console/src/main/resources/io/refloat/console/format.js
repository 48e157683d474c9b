// Numbers, times and row keys as text. Every time is in microseconds, as the coordinator gives it.

export const SECOND = 1e6;

const WHOLE = new Intl.NumberFormat('en');
const SHORT = new Intl.NumberFormat('en', {notation: 'compact', maximumSignificantDigits: 3});
const NAMED_ESCAPES = {'\\': '\\\\', '\t': '\\t', '\n': '\\n', '\r': '\\r'};

export const number = value => WHOLE.format(value);
export const compact = value => SHORT.format(value);
export const count = (value, noun, plural = `${noun}s`) => `${number(value)} ${value === 1 ? noun : plural}`;
export const sum = (items, valueOf) => items.reduce((total, item) => total + valueOf(item), 0);
export const byName = (a, b) => a.localeCompare(b, 'en', {numeric: true});

/** The first few names, and how many more there are. */
export function some(names, most = 3) {
  const more = names.length > most ? ` and ${number(names.length - most)} more` : '';
  return names.slice(0, most).join(', ') + more;
}

export function bytes(value) {
  const power = Math.max(0, Math.min(5, Math.floor(Math.log2(value) / 10)));
  const scaled = value / 1024 ** power;
  return `${scaled.toFixed(power > 0 && scaled < 10 ? 1 : 0)} ${['B', 'KB', 'MB', 'GB', 'TB', 'PB'][power]}`;
}

export function duration(micros) {
  const seconds = Math.max(micros, 0) / SECOND;
  if (seconds < 1) return `${Math.floor(seconds * 1000)} ms`;
  if (seconds < 10) return `${seconds.toFixed(1)} s`;
  if (seconds < 120) return `${Math.floor(seconds)} s`;
  if (seconds < 2 * 3600) return `${Math.floor(seconds / 60)} min`;
  return seconds < 2 * 86400 ? `${Math.floor(seconds / 3600)} h` : `${Math.floor(seconds / 86400)} days`;
}

/** A limit, exactly, as the command line prints it: in the largest unit that gives a whole number. */
export function exactDuration(micros) {
  const units = Object.entries({d: 86400 * SECOND, h: 3600 * SECOND, m: 60 * SECOND, s: SECOND});
  const [suffix, length] = units.find(([, it]) => micros % it === 0) ?? ['ms', 1000];
  return `${micros / length}${suffix}`;
}

export const ago = (micros, now) => (now - micros < SECOND ? 'just now' : `${duration(now - micros)} ago`);

/** In the browser's time zone, with the date unless it is today's. */
export function clock(micros) {
  const time = new Date(micros / 1000);
  const today = time.toDateString() === new Date().toDateString();
  return time.toLocaleString('en-GB', {dateStyle: today ? undefined : 'medium', timeStyle: 'medium'});
}

/** A key that came in hex. All but printable ASCII is escaped, so no key can pass for another. */
export function keyText(hex) {
  const raw = hex.replace(/../g, pair => String.fromCharCode(parseInt(pair, 16)));
  return raw.replace(/[^ -~]|\\/g, char => NAMED_ESCAPES[char] ?? `\\x${hexOf([char.charCodeAt(0)])}`);
}

/** The reverse. Other characters stand for their UTF-8, as on the command line. */
export function keyHex(text) {
  return text.replace(/\\x([0-9a-fA-F]{2})|\\[\\tnr]|[^]/gu, (part, hex) => {
    const char = Object.keys(NAMED_ESCAPES).find(it => NAMED_ESCAPES[it] === part) ?? part;
    return hex ?? hexOf(new TextEncoder().encode(char));
  });
}

function hexOf(values) {
  return Array.from(values, value => value.toString(16).padStart(2, '0')).join('');
}
