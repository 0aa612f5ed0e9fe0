// The articles that every site shows, each in its own way.
import {PNG} from "pngjs";

const birds = ["heron", "plover", "curlew", "tern", "gannet", "dunlin", "petrel"];
const places = ["marsh", "harbour", "dunes", "estuary", "cliffs"];

// articles returns n articles. Each has a sentence that no other has, for a replay to show.
export function articles(n) {
  return Array.from({length: n}, (_, i) => {
    const [id, bird, place] = [i + 1, birds[i % birds.length], places[i % places.length]];
    return {
      id, place,
      next: id % n + 1,
      title: `Sighting ${id}`,
      sentence: `On walk ${id} we counted ${17 * id} of the ${bird} by the ${place}`,
      // Long enough that what follows it is loaded only by scrolling.
      paragraphs: Array.from({length: 24}, (_, p) =>
        `At hour ${p} the tide stood at ${(id * 7 + p * 3) % 50} marks, and the ${birds[(i + p) % birds.length]} kept to the ${places[p % places.length]}. `.repeat(4)),
      pictures: [`top-${id}.png`, `end-${id}.png`],
    };
  });
}

// picture returns a PNG whose colours depend on its name.
export function picture(name, width = 640, height = 400) {
  const tint = [...name].reduce((sum, c) => (sum * 31 + c.charCodeAt(0)) % 65521, 0);
  const png = new PNG({width, height});
  for (let y = 0; y < height; y++) {
    png.data.fill(Buffer.from([tint % 256, tint >> 8, y % 256, 255]), 4 * width * y, 4 * width * (y + 1));
  }
  return PNG.sync.write(png, {filterType: 0, deflateStrategy: 0, deflateLevel: 1});
}

// markdown returns an article whose pictures lie under the given path.
export function markdown(a, path) {
  return [`${a.sentence}.`, `![top](${path}/${a.pictures[0]})`, ...a.paragraphs, `![end](${path}/${a.pictures[1]})`].join("\n\n") + "\n";
}
