// A histogram's selectors and toggles. Each axis has a role: "x", "y", "series", "sum", a bin index or {category}.

import { createCheckbox, createSelect } from "./dom.js";
import { formatBin } from "./format.js";

const MAX_BIN_OPTION_COUNT = 2000;
const ROLE_OPTIONS = [
  ["x", "x axis"],
  ["y", "y axis"],
  ["series", "series"],
  ["sum", "sum"],
];

function listRoleOptions(axis) {
  const binOptions = Array.from({ length: axis.size > MAX_BIN_OPTION_COUNT ? 0 : axis.size }, (_, index) => [
    axis.categories ? { category: axis.categories[index] } : index,
    `= ${formatBin(axis, index)}`,
  ]);
  return [...ROLE_OPTIONS, ...binOptions];
}

/** Return `roles` with `role` at `axisIndex`, adjusted to have one "x" and at most one of "y" and "series". */
function assignRole(roles, axisIndex, role) {
  const isSecondary = (other) => other === "y" || other === "series";
  const newRoles = roles.map((other, index) => {
    if (index === axisIndex) return role;
    if (other === "x" && role === "x") return roles[axisIndex] === "y" ? "y" : "sum";
    if (isSecondary(other) && isSecondary(role)) return roles[axisIndex] === "x" ? "x" : "sum";
    return other;
  });
  if (!newRoles.includes("x")) {
    const yIndex = roles.indexOf("y");
    newRoles[yIndex >= 0 ? yIndex : newRoles.findLastIndex((_, index) => index !== axisIndex)] = "x";
  }
  return newRoles;
}

/** `onChange` receives the changed settings. */
export function buildSelectors({ axes, datasets }, { roles, dataset }, onChange) {
  const changeRole = (axisIndex, role) => {
    const newRoles = assignRole(roles, axisIndex, role);
    const hasSameAxes = ["x", "y"].every((name) => newRoles.indexOf(name) === roles.indexOf(name));
    onChange(hasSameAxes ? { roles: newRoles } : { roles: newRoles, zoom: undefined, isLogX: undefined });
  };
  const selectors = (axes.length > 1 ? axes : []).map((axis, index) =>
    createSelect(axis.name, listRoleOptions(axis), roles[index], (role) => changeRole(index, role)),
  );
  if (datasets.length > 1) {
    const options = [[null, "all"], ...datasets.map((name) => [name, `= ${name}`])];
    selectors.push(createSelect("data set", options, dataset, (name) => onChange({ dataset: name })));
  }
  return selectors;
}

export function buildToggles({ axes, datasets, is_additive: isAdditive }, { roles }, style, hasOverlay, onChange) {
  const isMap = roles.includes("y");
  const hasSeries = !isMap && (datasets.length > 1 || roles.includes("series"));
  const isNumeric = !axes[roles.indexOf("x")]?.categories;
  const toggles = [
    ["stack", "isStacked", hasSeries && isAdditive],
    ["ratio", "hasRatio", hasSeries || (hasOverlay && !isMap)],
    ["log", "isLog", true],
    ["log x", "isLogX", isNumeric && !isMap],
    ["per width", "isPerWidth", isNumeric && isAdditive],
  ];
  return toggles
    .filter(([, , isShown]) => isShown)
    .map(([label, key]) => createCheckbox(label, style[key], (isChecked) => onChange({ [key]: isChecked })));
}
