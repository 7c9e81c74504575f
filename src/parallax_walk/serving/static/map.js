// The network map: one disc per region on a grid, with its sites on a Fermat spiral.

import { appendShape, formatDuration, getElement, setText } from "./dom.js";

const WIDTH = 1000;
const HEIGHT = 680;
const LABEL_HEIGHT = 24;
const GOLDEN_ANGLE = Math.PI * (3 - Math.sqrt(5));
const SHOWN_ROUTE_LENGTH = 6;
// Site ids are drawn only where the sites are this far apart.
const MIN_LABELED_SPACING = 36;
const MAX_LABEL_LENGTH = 14;

const formatSegment = (a, b) => `M${a.x} ${a.y}L${b.x} ${b.y}`;

// Returns the regions by name, with coordinates on them and on their sites.
function layOutRegions(sites) {
  const regions = new Map();
  for (const site of sites) {
    if (!regions.has(site.region)) regions.set(site.region, { sites: [] });
    regions.get(site.region).sites.push(site);
  }
  const columnCount = Math.max(1, Math.round(Math.sqrt((regions.size * WIDTH) / HEIGHT)));
  const cellWidth = WIDTH / columnCount;
  const cellHeight = HEIGHT / Math.ceil(regions.size / columnCount);
  const maxRadius = Math.max(Math.min(cellWidth, cellHeight - LABEL_HEIGHT), cellHeight / 2) * 0.48;
  const maxSiteCount = Math.max(...[...regions.values()].map((region) => region.sites.length));
  const spacing = maxRadius / (Math.sqrt(maxSiteCount) + 0.7);
  [...regions.values()].forEach((region, index) => {
    region.x = ((index % columnCount) + 0.5) * cellWidth;
    region.y = (Math.floor(index / columnCount) + 0.5) * cellHeight + LABEL_HEIGHT / 2;
    region.radius = spacing * (Math.sqrt(region.sites.length) + 0.7);
    region.sites.forEach((site, rank) => {
      const distance = spacing * Math.sqrt(rank + 0.5);
      site.x = region.x + distance * Math.cos(rank * GOLDEN_ANGLE);
      site.y = region.y + distance * Math.sin(rank * GOLDEN_ANGLE);
    });
  });
  return { regions, siteRadius: Math.min(13, spacing * 0.55), isSparse: spacing >= MIN_LABELED_SPACING };
}

export class NetworkMap {
  constructor(sites, links) {
    const svg = getElement("map");
    const { regions, siteRadius, isSparse } = layOutRegions(sites);
    this.sites = new Map(sites.map((site) => [site.id, site]));
    this.markerRadius = Math.max(7, siteRadius * 1.5);
    svg.replaceChildren();
    svg.setAttribute("viewBox", `0 0 ${WIDTH} ${HEIGHT}`);
    this.drawRegions(svg, regions, links, isSparse);
    this.selectedLinks = appendShape(svg, "path", { class: "selected-links" });
    for (const site of sites) {
      site.shape = appendShape(svg, "circle", { class: "site", cx: site.x, cy: site.y, r: siteRadius });
      site.shape.addEventListener("pointerenter", () => this.selectSite(site, links));
    }
    this.route = appendShape(svg, "polyline", { class: "route" });
    this.token = appendShape(svg, "circle", { class: "token", r: this.markerRadius * 1.15 });
    this.acceptors = appendShape(svg, "g");
    for (const { id, x, y } of isSparse ? sites : []) {
      const label = id.length > MAX_LABEL_LENGTH ? `…${id.slice(1 - MAX_LABEL_LENGTH)}` : id;
      appendShape(svg, "text", { class: "site-label", x, y: y + this.markerRadius + 16 }, label);
    }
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
    for (const [name, { x, y, radius }] of regions) {
      appendShape(svg, "circle", { class: "region", cx: x, cy: y, r: radius });
      appendShape(svg, "text", { x, y: y - radius - 6 }, name.slice(0, 24));
    }
    const d = links.filter((link) => !isMerged(link)).map(([a, b]) => formatSegment(a, b)).join("");
    appendShape(svg, "path", { class: isSparse ? "links sparse" : "links", d });
  }

  selectSite(site, links) {
    const ownLinks = links.filter((link) => link.includes(site));
    this.selectedLinks.setAttribute("d", ownLinks.map(([a, b]) => formatSegment(a, b)).join(""));
    const visit = site.visit ? `visited ${formatDuration(site.waitS)} ago` : "no recent visit";
    setText(getElement("selection"), `${site.id}: ${site.state}, ${ownLinks.length} links, ${visit}`);
  }

  drawVisits() {
    const sites = [...this.sites.values()];
    const longestWaitS = Math.max(0.001, ...sites.filter((site) => site.visit).map((site) => site.waitS));
    for (const site of sites) {
      site.shape.classList.toggle("unreachable", site.state === "unreachable");
      site.shape.classList.toggle("unvisited", !site.visit);
      if (site.visit) site.shape.style.setProperty("--age", `${(100 * site.waitS) / longestWaitS}%`);
    }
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
