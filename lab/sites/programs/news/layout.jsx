import Link from "next/link";
import all from "./articles.json";

export default function Layout({children}) {
  return <html lang="en"><body>
    <nav><Link href="/">Shore news</Link>{all.map(a => <p key={a.id}><Link href={`/${a.id}/`}>{a.title}</Link></p>)}</nav>
    <main>{children}</main>
  </body></html>;
}
