import {useEffect, useRef, useState} from "react";
import {Link, useLoaderData} from "react-router-dom";

// A picture that is named only once the reader has scrolled to it.
function Late({name}) {
  const [place, [seen, see]] = [useRef(), useState(false)];
  useEffect(() => new IntersectionObserver(([entry]) => entry.isIntersecting && see(true)).observe(place.current), []);
  return <div ref={place} style={{minHeight: 400}}>{seen && <img src={`/pictures/${name}`}/>}</div>;
}

export default function Sighting() {
  const {title, sentence, paragraphs, pictures, next} = useLoaderData();
  return <article style={{maxWidth: 700}}>
    <h1>{title}</h1>
    <p>{sentence}. <Link to={`/sightings/${next}`}>Next</Link></p>
    <img src={`/pictures/${pictures[0]}`}/>
    {paragraphs.map(text => <p key={text}>{text}</p>)}
    <Late name={pictures[1]}/>
  </article>;
}
