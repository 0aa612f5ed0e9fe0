import all from "../articles.json";
import Comments from "../comments";

export const generateStaticParams = () => all.map(a => ({id: String(a.id)}));

export default async function Article({params}) {
  const a = all[(await params).id - 1];
  return <article>
    <h1>{a.title}</h1><p>{a.sentence}</p><Comments id={a.id}/>
    {a.paragraphs.map((text, i) => <p key={i}>{text}</p>)}
    {a.pictures.map(name => <img key={name} src={`/pictures/${name}`} loading="lazy" alt=""/>)}
  </article>;
}
