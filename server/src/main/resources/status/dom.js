const MISSING = "–";

/** Strings among children become text nodes, never markup. */
export function createElement(tagName, className = "", ...children) {
  const element = document.createElement(tagName);
  element.className = className;
  element.append(...children);
  return element;
}

/** Leaves unchanged text alone, because any assignment would clear a selection in it. */
export function setText(element, text) {
  if (element.textContent !== String(text)) element.textContent = text;
}

/** Gives parent one child for each of items. It keeps the child of an ID, and so its selection. */
export function renderChildren(parent, items, getId, createChild, updateChild) {
  const oldChildren = new Map([...parent.children].map((child) => [child.dataset.id, child]));
  const selection = getSelection();
  const children = items.map((item) => {
    const id = String(getId(item));
    const child = oldChildren.get(id) ?? createChild(item);
    oldChildren.delete(id);
    child.dataset.id = id;
    updateChild(child, item);
    return child;
  });
  oldChildren.forEach((child) => child.remove());
  for (const [index, child] of children.entries()) {
    // A move also clears a selection, so the others move around a selected child.
    if (child.isConnected && selection.containsNode(child, true)) {
      while (parent.children[index] !== child) parent.append(parent.children[index]);
    } else if (parent.children[index] !== child) {
      parent.insertBefore(child, parent.children[index] ?? null);
    }
  }
}

/** Each column has a title, a getText(row), and optionally a className or a getClassName(row). */
export function renderTable(table, columns, rows, getId) {
  if (!table.tHead) {
    const titles = columns.map(({ title, className }) =>
      createElement("th", className === "number" ? className : "", title),
    );
    table.createTHead().append(createElement("tr", "", ...titles));
    table.createTBody();
  }
  const createRow = () => createElement("tr", "", ...columns.map(() => createElement("td")));
  renderChildren(table.tBodies[0], rows, getId, createRow, ({ cells }, row) => {
    for (const [index, { className = "", getClassName, getText }] of columns.entries()) {
      cells[index].className = getClassName?.(row) ?? className;
      setText(cells[index], getText(row) ?? MISSING);
    }
  });
}

export function formatNumber(value) {
  if (value === null || value === undefined) return MISSING;
  const number = typeof value === "bigint" ? value : Number(value);
  return number.toLocaleString("en", { maximumFractionDigits: value < 100 ? 1 : 0 });
}

export function formatBytes(bytes) {
  if (bytes === undefined) return MISSING;
  return bytes < 2 ** 30
    ? `${formatNumber(bytes / 2 ** 20)} MiB`
    : `${formatNumber(bytes / 2 ** 30)} GiB`;
}
