// The network map: one disc per region on a grid, with its sites on a Fermat spiral.
// Its coordinates are CSS pixels, so text has one size at every width.

import { appendShape, getElement, setText } from "./dom.js";

const LABEL_HEIGHT = 20;
const LINE_HEIGHT = 13;
const CHARACTER_WIDTH = 7;
const GOLDEN_ANGLE = Math.PI * (3 - Math.sqrt(5));
const SHOWN_ROUTE_LENGTH = 6;
// Site ids are drawn only where the sites are this far apart, and no two ids overlap.
const MIN_LABELED_SPACING = 24;
// Splits an id into lines of up to 14 characters, after a separator if there is one.
const LABEL_LINE_PATTERN = /.{1,14}$|.{0,13}[-_.]|.{14}/g;

const areOverlapping = (a, b) => a.x < b.x + b.width && b.x < a.x + a.width && a.y < b.y + b.height && b.y < a.y + a.height;

function shortenName(name, length) {
  const half = Math.max(1, Math.floor((length - 1) / 2));
  return name.length > length ? `${name.slice(0, half)}…${name.slice(-half)}` : name;
}

const formatSegment = (a, b) => `M${a.x} ${a.y}L${b.x} ${b.y}`;

// Returns the regions by name, with coordinates on them and on their sites.
function layOutRegions(sites, width, height) {
  const regions = new Map();
  for (const site of sites) {
    if (!regions.has(site.region)) regions.set(site.region, { sites: [] });
    regions.get(site.region).sites.push(site);
  }
  const rowCount = Math.max(1, Math.round(Math.sqrt((regions.size * height) / width)));
  const columnCount = Math.ceil(regions.size / rowCount);
  const cellWidth = width / columnCount;
  const cellHeight = height / Math.ceil(regions.size / columnCount);
  const maxRadius = Math.min(cellWidth, Math.max(cellHeight - LABEL_HEIGHT, cellHeight / 2)) * 0.48;
  const maxSiteCount = Math.max(...[...regions.values()].map((region) => region.sites.length));
  const spacing = maxRadius / (Math.sqrt(maxSiteCount) + 0.7);
  [...regions.values()].forEach((region, index) => {
    region.x = ((index % columnCount) + 0.5) * cellWidth;
    region.y = (Math.floor(index / columnCount) + 0.5) * cellHeight + LABEL_HEIGHT / 2;
    region.width = cellWidth;
    region.radius = spacing * (Math.sqrt(region.sites.length) + 0.7);
    region.sites.forEach((site, rank) => {
      const distance = spacing * Math.sqrt(rank + 0.5);
      site.x = region.x + distance * Math.cos(rank * GOLDEN_ANGLE);
      site.y = region.y + distance * Math.sin(rank * GOLDEN_ANGLE);
    });
  });
  return { regions, siteRadius: Math.min(10, spacing * 0.55), isSparse: spacing >= MIN_LABELED_SPACING };
}

export class NetworkMap {
  constructor(sites, links) {
    this.sites = new Map(sites.map((site) => [site.id, site]));
    this.links = links;
  }

  // Draws the map if its width has changed, and returns whether it did.
  fitToWidth() {
    const svg = getElement("map");
    if (this.width === svg.clientWidth) return false;
    this.width = svg.clientWidth;
    const sites = [...this.sites.values()];
    const { regions, siteRadius, isSparse } = layOutRegions(sites, this.width, svg.clientHeight);
    this.markerRadius = Math.max(5, siteRadius * 1.5);
    svg.replaceChildren();
    this.drawRegions(svg, regions, this.links, isSparse);
    this.selectedLinks = appendShape(svg, "path", { class: "selected-links" });
    for (const site of sites) {
      site.shape = appendShape(svg, "circle", { class: "site", cx: site.x, cy: site.y, r: siteRadius });
      site.shape.addEventListener("pointerenter", () => {
        this.selectedSite = site;
        this.showSelection();
      });
    }
    this.route = appendShape(svg, "polyline", { class: "route" });
    this.token = appendShape(svg, "circle", { class: "token", r: this.markerRadius * 1.15 });
    this.acceptors = appendShape(svg, "g");
    if (isSparse) this.drawLabels(appendShape(svg, "g"), sites);
    return true;
  }

  drawLabels(group, sites) {
    const boxes = sites.map(({ id, x, y }) => {
      const label = appendShape(group, "text", { class: "site-label", y: y + this.markerRadius });
      for (const line of id.match(LABEL_LINE_PATTERN)) appendShape(label, "tspan", { x, dy: LINE_HEIGHT }, line);
      return label.getBBox();
    });
    const canvas = group.ownerSVGElement;
    const isClipped = ({ x, y, width, height }) => x < 0 || x + width > this.width || y + height > canvas.clientHeight;
    if (boxes.some((a) => isClipped(a) || boxes.some((b) => a !== b && areOverlapping(a, b)))) group.remove();
  }

  // Unless `isSparse`, links between two regions merge into one line, whose width grows with their count.
  drawRegions(svg, regions, links, isSparse) {
    const isMerged = ([a, b]) => !isSparse && a.region !== b.region;
    const trunkSizes = new Map();
    for (const [a, b] of links.filter(isMerged)) {
      const [from, to] = [a.region, b.region].sort().map((name) => regions.get(name));
      const segment = formatSegment(from, to);
      trunkSizes.set(segment, (trunkSizes.get(segment) ?? 0) + 1);
    }
    for (const [d, size] of trunkSizes) {
      appendShape(svg, "path", { class: "trunk", d, "stroke-width": Math.sqrt(size) / 2 });
    }
    for (const [name, { x, y, radius, width }] of regions) {
      appendShape(svg, "circle", { class: "region", cx: x, cy: y, r: radius });
      appendShape(svg, "text", { x, y: y - radius - 6 }, shortenName(name, width / CHARACTER_WIDTH));
    }
    const d = links.filter((link) => !isMerged(link)).map(([a, b]) => formatSegment(a, b)).join("");
    appendShape(svg, "path", { class: isSparse ? "links sparse" : "links", d });
  }

  showSelection() {
    const site = this.selectedSite;
    const ownLinks = this.links.filter((link) => link.includes(site));
    this.selectedLinks.setAttribute("d", ownLinks.map(([a, b]) => formatSegment(a, b)).join(""));
    const details = site?.state ? `: ${site.state}, ${ownLinks.length} links, last visit ${site.waitText}` : "";
    setText(getElement("selection"), site ? `${site.id} (${site.region})${details}` : "Point at a site to see its links");
  }

  drawVisits() {
    const sites = [...this.sites.values()];
    const longestWaitS = Math.max(0.001, ...sites.filter((site) => site.visit).map((site) => site.waitS));
    for (const site of sites) {
      site.shape.classList.toggle("unreachable", site.state === "unreachable");
      site.shape.classList.toggle("unvisited", !site.visit || site.waitText === "unknown");
      if (site.visit) site.shape.style.setProperty("--age", `${(100 * site.waitS) / longestWaitS}%`);
    }
    this.showSelection();
  }

  drawToken(status) {
    const findSites = (ids) => ids.map((id) => this.sites.get(id)).filter(Boolean);
    const [holder] = findSites([status.holder]);
    this.token.style.display = holder ? "" : "none";
    if (holder) this.token.style.transform = `translate(${holder.x}px, ${holder.y}px)`;
    const route = findSites([status.holder, ...status.route.slice(0, SHOWN_ROUTE_LENGTH)]);
    this.route.setAttribute("points", route.map(({ x, y }) => `${x},${y}`).join(" "));
    this.acceptors.replaceChildren();
    const half = this.markerRadius;
    for (const { x, y } of findSites(status.acceptors)) {
      const box = { x: x - half, y: y - half, width: 2 * half, height: 2 * half, rx: 3 };
      appendShape(this.acceptors, "rect", { class: "acceptor", ...box });
    }
  }
}
