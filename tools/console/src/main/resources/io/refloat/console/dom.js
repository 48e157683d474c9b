// Builds elements, and brings the page up to date with them. A string only ever becomes a text
// node or an attribute's value, so nothing that the cluster says can become markup.

const SVG_TAGS = new Set(['svg', 'path']);

/** h('a.name.other', {href}, ...children). The attributes may be left out, and so may any child. */
export function h(selector, ...children) {
  const [tag, ...classes] = selector.split('.');
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS('http://www.w3.org/2000/svg', tag)
    : document.createElement(tag);
  const attributes = children[0]?.constructor === Object ? children.shift() : {};
  for (const [name, value] of Object.entries(attributes)) {
    if (isShown(value)) setAttribute(element, name, value);
  }
  if (classes.length > 0) element.classList.add(...classes);
  element.append(...children.flat(Infinity).filter(isShown));
  return element;
}

/** Changes only what differs, so that focus, typing, selection and scrolling survive an update. */
export function patch(shown, wanted) {
  if (shown.nodeName !== wanted.nodeName || shown.id !== wanted.id) {
    shown.replaceWith(wanted);
  } else if (shown.nodeType === Node.TEXT_NODE) {
    if (shown.data !== wanted.data) shown.data = wanted.data;
  } else {
    patchAttributes(shown, wanted);
    const before = [...shown.childNodes];
    const after = [...wanted.childNodes];
    after.forEach((child, i) => (i < before.length ? patch(before[i], child) : shown.append(child)));
    before.slice(after.length).forEach(child => child.remove());
  }
}

function patchAttributes(shown, wanted) {
  for (const name of shown.getAttributeNames()) {
    if (!wanted.hasAttribute(name)) shown.removeAttribute(name);
  }
  for (const {name, value} of wanted.attributes) {
    if (shown.getAttribute(name) !== value) setAttribute(shown, name, value);
  }
  if (shown instanceof HTMLInputElement && shown !== document.activeElement) {
    shown.value = wanted.value;
  }
}

function setAttribute(element, name, value) {
  if (name === 'style') {
    element.style.cssText = value; // the content security policy forbids the attribute itself
  } else {
    element.setAttribute(name, value);
  }
}

function isShown(value) {
  return value !== undefined && value !== null && value !== false;
}
