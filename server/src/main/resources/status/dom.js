const MISSING = "–";

/** Strings among children become text nodes, never markup. */
export function createElement(tagName, className = "", ...children) {
  const element = document.createElement(tagName);
  element.className = className;
  element.append(...children);
  return element;
}

/** Each column has a title, a getText(row), and optionally a className or a getClassName(row). */
export function renderTable(table, columns, rows) {
  const createCell = ({ className, getClassName, getText }, row) => {
    const text = getText(row) ?? MISSING;
    const cell = createElement("td", getClassName?.(row) ?? className, text);
    if (className === "key") cell.title = text;
    return cell;
  };
  const titles = columns.map(({ title, className }) =>
    createElement("th", className === "number" ? className : "", title),
  );
  table.replaceChildren(
    createElement("thead", "", createElement("tr", "", ...titles)),
    createElement(
      "tbody",
      "",
      ...rows.map((row) =>
        createElement("tr", "", ...columns.map((column) => createCell(column, row))),
      ),
    ),
  );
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
