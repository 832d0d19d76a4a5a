// DOM construction. Strings always become text nodes, so no name from the API is parsed as markup.

const EVENT_PROPERTIES = ["onclick", "onchange", "oninput", "onsubmit"];

/** Create an element from a selector such as "p.muted". Null, undefined and false values are omitted. */
export function createElement(selector, attributes = {}, ...children) {
  const [tagName, ...classNames] = selector.split(".");
  const element = document.createElement(tagName);
  element.classList.add(...classNames);
  for (const [name, value] of Object.entries(attributes)) {
    if (EVENT_PROPERTIES.includes(name)) element[name] = value;
    else if (isPresent(value)) element.setAttribute(name, value === true ? "" : value);
  }
  setChildren(element, children);
  return element;
}

export function createSvgElement(tagName, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tagName);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  setChildren(element, children);
  return element;
}

export function setChildren(parent, ...children) {
  parent.replaceChildren(...children.flat(Infinity).filter(isPresent));
}

/** Act like setChildren, but reuse existing nodes, so that a refresh keeps focus, selection and scrolling. */
export function patchChildren(parent, ...children) {
  const fragment = new DocumentFragment();
  setChildren(fragment, children);
  const sources = [...fragment.childNodes];
  sources.forEach((source, index) => {
    const target = parent.childNodes[index];
    if (target) patchNode(target, source);
    else parent.append(source);
  });
  while (parent.childNodes.length > sources.length) parent.lastChild.remove();
}

/** Return a function that runs `callback` once after the current task, however often that task calls it. */
export function coalesceCalls(callback) {
  let isScheduled = false;
  return async () => {
    if (isScheduled) return;
    isScheduled = true;
    await Promise.resolve();
    isScheduled = false;
    callback();
  };
}

function patchNode(target, source) {
  if (target.nodeName !== source.nodeName) {
    target.replaceWith(source);
  } else if (target instanceof Text) {
    if (target.data !== source.data) target.data = source.data;
  } else {
    for (const name of target.getAttributeNames()) {
      if (!source.hasAttribute(name)) target.removeAttribute(name);
    }
    for (const { name, value } of source.attributes) {
      if (target.getAttribute(name) !== value) target.setAttribute(name, value);
    }
    for (const name of EVENT_PROPERTIES) target[name] = source[name];
    if (target instanceof HTMLInputElement) target.checked = source.checked;
    patchChildren(target, ...source.childNodes);
  }
}

function isPresent(value) {
  return value !== null && value !== undefined && value !== false;
}
