// Small parts that every page uses.

import {h} from './dom.js';
import {query} from './live.js';

/** Each level has a shape as well as a colour. */
const MARKS = {good: '✓', busy: '↻', warning: '!', bad: '✕', idle: '–'};

export const mark = level => h(`span.mark.${level}`, {'aria-hidden': true}, MARKS[level]);
export const badge = (level, text) => h(`span.badge.${level}`, mark(level), text.replaceAll('_', ' '));
export const href = (page, parameters = {}) => `#${page}?${query(parameters)}`.replace(/\?$/, '');
export const link = (page, parameters, ...text) => h('a', {href: href(page, parameters)}, text);
export const empty = (...text) => h('p.empty', text);
export const sentence = text => `${text[0].toUpperCase()}${text.slice(1)}.`;

export function panel(title, aside, ...content) {
  return h('section.panel', h('header', h('h2', title), h('div.aside', aside)), content);
}

/** Shows a feed's answer, or else why there is none. */
export function loaded(feed, render) {
  const problem = feed.error && h('p.problem', mark('warning'), sentence(feed.error));
  return h('div', h('div', problem), feed.data ? render(feed.data) : !problem && empty('Loading…'));
}

/** A heading that ends in '#' is of a column of numbers. */
export function table(headings, rows) {
  const kind = column => (headings[column].endsWith('#') ? '.figure' : '');
  return h(
    'div.scroll',
    h(
      'table',
      h(
        'thead',
        h(
          'tr',
          headings.map((text, i) => h(`th${kind(i)}`, text.replace('#', ''))),
        ),
      ),
      h(
        'tbody',
        rows.map(row =>
          h(
            'tr',
            row.map((cell, i) => h(`td${kind(i)}`, {'data-heading': headings[i].replace('#', '')}, h('div', cell))),
          ),
        ),
      ),
    ),
  );
}

/** Typing in it sets the page's parameter of that name. */
export function searchBox(name, label, value, hint) {
  return h(
    'label',
    label,
    h('input', {id: name, type: 'search', name, value, placeholder: hint, spellcheck: 'false'}),
  );
}

/** Takes [text, href, isChosen] for each. */
export function choices(options) {
  return h(
    'span.choices',
    options.map(([text, to, chosen]) => h('a', {href: to, 'aria-current': chosen}, text)),
  );
}

export function meter(share) {
  return h('span.meter', h('span', {style: `width: ${100 * Math.min(share || 0, 1)}%`}));
}
